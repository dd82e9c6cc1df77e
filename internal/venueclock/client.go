package venueclock

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/platform"
)

// Client keeps a gateway synchronised. It probes the hubs in rotation, so it
// needs no knowledge of the master and a lost hub costs only its own probes.
type Client struct {
	socket  *socket
	logger  *slog.Logger
	getHubs func() []config.Member
	// hubIndex starts at the gateway's index, which spreads the probes.
	hubIndex int

	mutex sync.Mutex
	core  gatewayClock
}

// NewClient opens the node's UDP socket, which [Client.Run] closes. getHubs
// returns the current hubs and must not block.
func NewClient(env *platform.Environment, getHubs func() []config.Member) (*Client, error) {
	client := &Client{logger: env.Logger, getHubs: getHubs, hubIndex: env.Config.Name.Index()}
	// A restarted gateway must not appear to continue its earlier count.
	client.core.probeCount = uint16(newNonce())
	var err error
	if client.socket, err = openSocket(env, client.Read); err != nil {
		return nil, err
	}
	return client, nil
}

// Run probes until ctx ends or the socket fails.
func (c *Client) Run(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return c.socket.receive(ctx, c.handlePacket) })
	workers.Go(func() error { return repeat(ctx, c.sendProbe) })
	return workers.Wait()
}

// Read returns the current estimate of venue time.
func (c *Client) Read() Reading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.core.read(c.socket.getLocalTime())
}

func (c *Client) sendProbe(context.Context) time.Duration {
	hubs, nonce := c.getHubs(), newNonce()
	c.hubIndex++
	c.mutex.Lock()
	delay := c.core.startProbe(c.socket.getLocalTime(), nonce)
	c.mutex.Unlock()
	c.socket.sendRequest(nonce, hubs[c.hubIndex%len(hubs)].Address)
	return delay
}

func (c *Client) handlePacket(packet probePacket, _ net.Addr) probeOutcome {
	if !packet.isReply {
		return outcomeUnmatched
	}
	c.mutex.Lock()
	outcome := c.core.handleReply(c.socket.getLocalTime(), packet)
	c.mutex.Unlock()
	if outcome == outcomeContradiction {
		c.logger.Warn("a probe contradicts the clock's holdover interval; resynchronising")
	}
	return outcome
}
