package radiolink

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"

	"github.com/serinth-live/serinth/radio"
)

// ServerOptions configures a [Server].
type ServerOptions struct {
	GatewayCount int
	// Key must equal the gateways' [Options].Key.
	Key radio.Key
	// Now returns the crowd's monotonic clock in nanoseconds.
	Now    func() int64
	Logger *slog.Logger
}

// Server is a crowd's end of its links. It reads them only when Collect is called; the kernel stamps
// each arrival in the meantime. It is safe for concurrent use.
type Server struct {
	options ServerOptions

	mutex sync.Mutex
	// connections includes those that a newer one has replaced, until they are read to their end.
	connections []*gatewayConnection
	// newest and statuses have an element for each gateway.
	newest   []*gatewayConnection
	statuses []Status
	tiles    TileSet

	queue          inboxQueue
	datagramBuffer [maxDatagramSize]byte
	discards       discardCounts
}

// NewServer returns a server that listens for no tile.
func NewServer(options ServerOptions) *Server {
	return &Server{
		options:  options,
		newest:   make([]*gatewayConnection, options.GatewayCount),
		statuses: make([]Status, options.GatewayCount),
		queue:    inboxQueue{Inbox: Inbox{Now: options.Now()}},
	}
}

// Serve accepts gateways until ctx ends, and then closes listener and every link and returns nil.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) error {
	defer s.closeConnections()
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	serveCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(serveCtx, func() { listener.Close() })
	for {
		conn, err := listener.AcceptTCP()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return fmt.Errorf("accept radio link: %w", err)
		}
		handshakes.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(serveCtx, func() { conn.Close() })()
			connection, err := acceptGateway(conn, s.options)
			if err != nil {
				s.options.Logger.Warn("radio link refused", "remote_address", conn.RemoteAddr(), "error", err)
				return
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.connections, s.newest[connection.gateway] = append(s.connections, connection), connection
		})
	}
}

func (s *Server) closeConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.connections {
		connection.close()
	}
	s.connections = nil
	clear(s.newest)
}

// Collect replaces the content of inbox, which becomes invalid, with what has become usable since.
func (s *Server) Collect(inbox *Inbox) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.options.Now() // Before the sockets are read, so that no earlier arrival is left in them.
	s.connections = slices.DeleteFunc(s.connections, func(c *gatewayConnection) bool {
		datagramErr := c.readDatagrams(&s.queue, s.datagramBuffer[:], &s.discards)
		_, streamErr := c.reader.drain(func(m message, _ int64) error { return s.handleMessage(c.gateway, m) })
		err := errors.Join(datagramErr, streamErr)
		if err != nil {
			s.options.Logger.Info("radio link closed", "gateway", c.gateway, "error", err)
			if c.close(); s.newest[c.gateway] == c {
				s.newest[c.gateway] = nil
			}
		}
		return err != nil
	})
	s.queue.exchange(inbox, now)
}

func (s *Server) handleMessage(gateway int, m message) error {
	switch m.kind {
	case kindOutcomes:
		return s.queue.addOutcomes(gateway, m.payload)
	case kindStatus:
		var status Status
		if _, err := binary.Decode(m.payload, binary.LittleEndian, &status); err != nil {
			return fmt.Errorf("%w: status: %w", errMalformed, err)
		}
		status.MaxAirtimeShare = max(status.MaxAirtimeShare, s.statuses[gateway].MaxAirtimeShare)
		s.statuses[gateway] = status
		return nil
	}
	return fmt.Errorf("%w: kind %d from a gateway", errMalformed, m.kind)
}

// IsConnected reports whether gateway has a connection.
func (s *Server) IsConnected(gateway int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.newest[gateway] != nil
}

// GetStatus returns the newest status of gateway. Its MaxAirtimeShare covers earlier processes too.
func (s *Server) GetStatus(gateway int) Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statuses[gateway]
}

// GetDiscardCounts returns the number of downlink datagrams that were invalid, and that were lost on the way.
func (s *Server) GetDiscardCounts() (invalidCount, lostCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.discards.invalid, s.discards.lost
}

// Subscribe sets the tiles that gateways send from the next Flush on. It keeps tiles.
func (s *Server) Subscribe(tiles TileSet) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Equal(tiles, s.tiles) {
		s.tiles = tiles
		for _, connection := range s.connections {
			connection.hasSubscription = false
		}
	}
}

// QueueReport queues a copy of report, transmitted at reference time start, for gateway's radio.
// It returns false if the gateway is not connected or has stopped reading.
func (s *Server) QueueReport(gateway int, start int64, report *radio.RawReport) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.newest[gateway]
	if c == nil || !c.writer.hasRoom(len(c.payload)+uplinkItemSize) {
		return false
	}
	c.payload = append(appendTime(c.payload, start), report[:]...)
	return true
}

// Flush sends the queued reports, or leaves those for another machine to a later call. Every report queued later must start at or after watermark.
// A gateway without reports gets a message too, which keeps the hop's measurement fresh.
func (s *Server) Flush(watermark int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, connection := range s.connections {
		connection.flush(s.tiles, watermark)
	}
}
