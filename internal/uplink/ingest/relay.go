package ingest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/control"
	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/radio"
)

// A gateway that cannot reach an aggregator opens RelayService on another one and sends KindRelayName with the
// target's name. The relay opens relayedService on the target and sends KindRelayName with the gateway's name.
// From then on both streams carry the messages of [Service] unchanged.
const (
	RelayService   = "ingest.relay"
	relayedService = "ingest.relayed"
	KindRelayName  = 4

	relayNameTimeout = 10 * time.Second
	maxMessageSize   = batchHeaderSize + MaxBatchSize*radio.ReportSize
)

// ServeRelay makes an aggregator relay gateways' streams to the other aggregators of the view.
func ServeRelay(endpoint *transport.Endpoint, getView func() *control.View) {
	endpoint.HandleStream(RelayService, []config.Role{config.RoleGateway}, func(ctx context.Context, gateway *transport.Conn) error {
		name, err := receiveRelayName(gateway, config.RoleAggregator)
		if err != nil {
			return err
		}
		member, exists := getView().GetMember(name)
		if !exists {
			return fmt.Errorf("%s is not a member of the cluster", name)
		}
		target, err := endpoint.Dial(ctx, member, relayedService)
		if err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { target.Close() })()
		if err := target.Send(KindRelayName, []byte(gateway.Peer())); err != nil {
			return errors.Join(err, target.Close())
		}
		answersResult := make(chan error)
		go func() { answersResult <- copyMessages(gateway, target) }()
		return errors.Join(copyMessages(target, gateway), <-answersResult)
	})
}

// copyMessages closes both streams when either fails. It holds one message at a time, so it needs no credit of its own.
func copyMessages(to, from *transport.Conn) error {
	defer from.Close()
	defer to.Close()
	for {
		kind, payload, err := from.Receive()
		if err == nil {
			err = to.Send(kind, payload)
		}
		if err != nil {
			return err
		}
	}
}

func receiveRelayName(conn *transport.Conn, role config.Role) (config.Name, error) {
	conn.SetMaxMessageSize(maxMessageSize)
	timeout := time.AfterFunc(relayNameTimeout, func() { conn.Close() })
	defer timeout.Stop()
	kind, payload, err := conn.Receive()
	if err != nil {
		return "", err
	}
	name, err := config.ParseName(string(payload))
	if err != nil || kind != KindRelayName || name.Role() != role {
		return "", fmt.Errorf("first message of a relayed stream does not name a node with the role %s", role)
	}
	return name, nil
}

func (s *Server) serveRelayed(ctx context.Context, conn *transport.Conn) error {
	gateway, err := receiveRelayName(conn, config.RoleGateway)
	if err != nil {
		return err
	}
	return s.serveGateway(ctx, conn, gateway)
}
