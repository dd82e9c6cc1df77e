package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
)

const (
	// connectTimeout is short because the kernel's own SYN retries back off exponentially,
	// which would delay reconnection after a partition.
	connectTimeout  = 3 * time.Second
	minRedialDelay  = 20 * time.Millisecond
	maxRedialDelay  = 400 * time.Millisecond
	stableStreamAge = time.Second
)

func (e *Endpoint) dialTLS(ctx context.Context, peer config.Member, protocol string) (*tls.Conn, error) {
	connectCtx, cancelConnect := context.WithTimeout(ctx, connectTimeout)
	defer cancelConnect()
	socket, err := e.env.Network.Dial(connectCtx, peer.Address)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", peer.Name, err)
	}
	tlsConfig := e.tlsConfig.Clone()
	tlsConfig.ServerName, tlsConfig.NextProtos = peer.Name.ServerName(), []string{protocol}
	stream := tls.Client(socket, tlsConfig)
	handshakeCtx, cancelHandshake := context.WithTimeout(ctx, handshakeTimeout)
	defer cancelHandshake()
	if err := stream.HandshakeContext(handshakeCtx); err != nil {
		socket.Close()
		return nil, fmt.Errorf("TLS handshake with %s: %w", peer.Name, err)
	}
	return stream, nil
}

// Dial opens a stream to service on peer; ctx limits only the dialing.
// If peer refuses the stream, the first Receive returns the reason.
func (e *Endpoint) Dial(ctx context.Context, peer config.Member, service string) (*Conn, error) {
	stream, err := e.dialTLS(ctx, peer, streamProtocol)
	if err != nil {
		return nil, err
	}
	conn := newConn(stream)
	if err := conn.Send(kindHello, []byte(service)); err != nil {
		conn.Close()
		return nil, fmt.Errorf("request %s from %s: %w", service, peer.Name, err)
	}
	return conn, nil
}

// Maintain dials service on peer and calls run, again and again with jittered backoff, until ctx ends.
// Each connection is closed when run returns or ctx ends.
func (e *Endpoint) Maintain(ctx context.Context, peer config.Member, service string, run func(context.Context, *Conn) error) {
	delay, isReported := minRedialDelay, false
	for {
		conn, err := e.Dial(ctx, peer, service)
		if err == nil {
			connectedAt := time.Now()
			err = e.runStream(ctx, conn, run)
			if time.Since(connectedAt) > stableStreamAge {
				delay, isReported = minRedialDelay, false
			}
		}
		if ctx.Err() != nil {
			return
		}
		if !isReported && err != nil && !errors.Is(err, context.Canceled) { // Once for each outage.
			e.env.Logger.Info("stream is down", "peer", peer.Name, "service", service, "error", err)
			isReported = true
		}
		if async.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return
		}
		delay = min(2*delay, maxRedialDelay)
	}
}
