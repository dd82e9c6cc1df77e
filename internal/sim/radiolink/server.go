package radiolink

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/serinth-live/serinth/radio"
)

const helloTimeout = 30 * time.Second

// ServerOptions configures a [Server].
type ServerOptions struct {
	GatewayCount int
	// Key must equal the gateways' [Options].Key.
	Key radio.Key
	// Now returns the crowd's monotonic clock in nanoseconds.
	Now    func() int64
	Logger *slog.Logger
}

// Server is a crowd's end of its links. Serve, IsConnected and GetStatus are safe for concurrent use;
// the other methods belong to the one goroutine that simulates the bands.
type Server struct {
	options ServerOptions

	mutex sync.Mutex
	// hasRoom is signalled when queue may no longer be full.
	hasRoom sync.Cond
	queue   inboxQueue
	// connected holds the writer of each gateway's newest connection, or nil.
	connected []*messageWriter
	statuses  []Status

	gateways []gatewayLink
	tiles    TileSet
}

// gatewayLink is the simulating goroutine's state for one gateway.
type gatewayLink struct {
	writer          *messageWriter
	hasSubscription bool
	payload         []byte
}

// NewServer returns a server that listens for no tile.
func NewServer(options ServerOptions) *Server {
	s := &Server{
		options:   options,
		connected: make([]*messageWriter, options.GatewayCount),
		statuses:  make([]Status, options.GatewayCount),
		gateways:  make([]gatewayLink, options.GatewayCount),
	}
	s.hasRoom.L = &s.mutex
	return s
}

// Serve accepts gateways until ctx ends, and then closes listener and returns nil.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener) error {
	var group sync.WaitGroup
	defer group.Wait()
	connCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(connCtx, func() {
		listener.Close()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.hasRoom.Broadcast()
	})
	for {
		conn, err := listener.AcceptTCP()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("accept radio link: %w", err)
		}
		group.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(connCtx, func() { conn.Close() })()
			if err := s.serveGateway(connCtx, conn); connCtx.Err() == nil {
				s.options.Logger.Info("radio link closed", "remote_address", conn.RemoteAddr(), "error", err)
			}
		})
	}
}

func (s *Server) serveGateway(ctx context.Context, conn *net.TCPConn) error {
	reader := newMessageReader(conn)
	gateway, err := s.readHello(conn, reader)
	if err != nil {
		return err
	}
	writer, err := newMessageWriter(conn)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.connected[gateway] = writer
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.connected[gateway] == writer {
			s.connected[gateway] = nil
		}
	}()
	var bound offsetBound
	for {
		m, err := reader.read()
		if err == nil {
			err = s.handleMessage(ctx, gateway, &bound, m)
		}
		if err != nil {
			return fmt.Errorf("gateway %d: %w", gateway, err)
		}
	}
}

func (s *Server) readHello(conn *net.TCPConn, reader *messageReader) (gateway int, err error) {
	if err := conn.SetReadDeadline(time.Now().Add(helloTimeout)); err != nil {
		return 0, err
	}
	m, err := reader.read()
	if err != nil {
		return 0, err
	}
	if gateway, err = parseHello(s.options.Key, m); err != nil {
		return 0, err
	}
	if gateway >= s.options.GatewayCount {
		return 0, fmt.Errorf("gateway index is %d, expected below %d", gateway, s.options.GatewayCount)
	}
	return gateway, conn.SetReadDeadline(time.Time{})
}

func (s *Server) handleMessage(ctx context.Context, gateway int, bound *offsetBound, m message) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.queue.isFull() {
		if err := ctx.Err(); err != nil {
			return err
		}
		s.hasRoom.Wait()
	}
	// Reading the clock under the lock keeps every arrival later than the previous Inbox.Now.
	now := s.options.Now()
	bound.observe(m.sentAt, now)
	switch m.kind {
	case kindDownlink:
		return s.queue.addDownlink(gateway, m.payload, bound.get(now), now)
	case kindOutcomes:
		return s.queue.addOutcomes(gateway, m.payload, now)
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
	return s.connected[gateway] != nil
}

// GetStatus returns the newest status of gateway. Its MaxAirtimeShare covers earlier processes too.
func (s *Server) GetStatus(gateway int) Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statuses[gateway]
}

// Collect replaces the content of inbox, which becomes invalid, with what has become usable since.
func (s *Server) Collect(inbox *Inbox) {
	s.mutex.Lock()
	s.queue.exchange(inbox, s.options.Now())
	for gateway, writer := range s.connected {
		if link := &s.gateways[gateway]; link.writer != writer {
			*link = gatewayLink{writer: writer, payload: make([]byte, timeSize)}
		}
	}
	s.hasRoom.Broadcast()
	s.mutex.Unlock()
	inbox.sortPackets()
}

// Subscribe sets the tiles that gateways send from the next Flush on. It keeps tiles.
func (s *Server) Subscribe(tiles TileSet) {
	if slices.Equal(tiles, s.tiles) {
		return
	}
	s.tiles = tiles
	for gateway := range s.gateways {
		s.gateways[gateway].hasSubscription = false
	}
}

// QueueReport queues a copy of report, transmitted at reference time start, for gateway's radio.
// It returns false if the gateway is not connected or has stopped reading. Call Flush before the next Collect.
func (s *Server) QueueReport(gateway int, start int64, report *radio.RawReport) bool {
	link := &s.gateways[gateway]
	if !link.hasSubscription || !link.writer.hasRoom(len(link.payload)+uplinkItemSize) {
		return false
	}
	link.payload = append(appendTime(link.payload, start), report[:]...)
	return true
}

// Flush sends the queued reports. Every report queued later must start at or after watermark.
// A gateway without reports gets a message too, which keeps the hop's measurement fresh.
func (s *Server) Flush(watermark int64) {
	for gateway := range s.gateways {
		link := &s.gateways[gateway]
		if link.writer == nil {
			continue
		}
		now := s.options.Now()
		if link.hasSubscription {
			binary.LittleEndian.PutUint64(link.payload, uint64(watermark))
			link.writer.write(message{kindUplink, now, link.payload}) // QueueReport has checked for room.
			link.payload = link.payload[:timeSize]
		} else {
			link.hasSubscription = link.writer.write(message{kindSubscription, now, s.tiles})
		}
		link.writer.flush()
	}
}
