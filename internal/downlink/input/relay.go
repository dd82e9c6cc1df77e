package input

import (
	"context"
	"time"

	"github.com/serinth-live/serinth/internal/async"
	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/transport"
)

// Every hub dials both input hubs, which send their newest picture. Nothing is queued: a slow hub skips
// pictures, and delays no other.
const (
	relayService = "input.relay"

	kindPicture = 1 // A picture's header, and its pixels unless they equal the previous picture's.
	kindIdle    = 2

	// relayIdleInterval is the longest silence on a stream, and relayStreamTimeout the one that closes it.
	relayIdleInterval  = 500 * time.Millisecond
	relayStreamTimeout = 2 * time.Second
	maxPictureSize     = 32 << 20
)

func (s *Service) serveRelay(ctx context.Context, conn *transport.Conn) error {
	var sent *picture
	var header []byte
	for {
		newest, changed := s.sampled.Watch()
		if newest == sent {
			conn.Write(kindIdle)
		} else if header = newest.appendHeader(header[:0]); hasSamePixels(newest, sent) {
			conn.Write(kindPicture, header)
		} else {
			conn.Write(kindPicture, header, newest.pixels)
		}
		sent = newest
		if err := conn.SetWriteDeadline(time.Now().Add(relayStreamTimeout)); err != nil {
			return err
		} else if err := conn.Flush(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-time.After(relayIdleInterval):
		}
	}
}

// listRelayPeers returns the other hubs that may have pictures.
func (s *Service) listRelayPeers(current *layout) (peers []config.Member) {
	for _, hub := range s.machine.Membership.Get().Hubs {
		if current.hasPixels() && current.getRank(hub.Name) >= 0 && hub.Name != s.env.Config.Name {
			peers = append(peers, hub)
		}
	}
	return peers
}

// runSubscriptions keeps a stream from each input hub until ctx ends.
func (s *Service) runSubscriptions(ctx context.Context) {
	streams := async.NewWorkerSet(func(ctx context.Context, peer config.Member) {
		s.endpoint.Maintain(ctx, peer, relayService, s.receivePictures)
	})
	defer streams.Close()
	for ctx.Err() == nil {
		membershipChanged := s.machine.Membership.Changed()
		current, layoutChanged := s.layout.Watch()
		streams.SetKeys(ctx, s.listRelayPeers(current))
		select {
		case <-ctx.Done():
		case <-layoutChanged:
		case <-membershipChanged:
		}
	}
}

func (s *Service) receivePictures(_ context.Context, conn *transport.Conn) error {
	conn.SetMaxMessageSize(maxPictureSize)
	var newest *picture
	for {
		if err := conn.SetReadDeadline(time.Now().Add(relayStreamTimeout)); err != nil {
			return err
		}
		kind, message, err := conn.Receive()
		if err != nil {
			return err
		} else if kind != kindPicture {
			continue
		}
		if newest, err = parsePicture(message, newest); err != nil {
			return err
		}
		if rank := s.layout.Get().getRank(conn.Peer()); rank >= 0 && newest.epoch == s.clock.Read().Epoch {
			s.live.addPicture(rank, newest)
		}
	}
}
