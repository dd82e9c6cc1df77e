package world

import (
	"bufio"
	"context"
	"encoding/json"
	"net"
	"sync"
	"time"
)

// helloTimeout is how long a new connection may take to send its first status.
const helloTimeout = 30 * time.Second

// Server streams a world's state to followers and keeps their statuses.
// A slow follower skips intermediate states and delays no other.
type Server struct {
	world *World

	mutex     sync.Mutex
	followers map[string]follower
}

type follower struct {
	conn   net.Conn
	status Status
}

// NewServer returns a server of w.
func NewServer(w *World) *Server { return &Server{world: w, followers: map[string]follower{}} }

// GetStatus returns the last status of the follower called name, if it is connected.
func (s *Server) GetStatus(name string) (status Status, isConnected bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found, isConnected := s.followers[name]
	return found.status, isConnected
}

// Serve accepts followers until ctx ends, then closes listener and every connection.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return err
		}
		connections.Go(func() { s.serveFollower(ctx, conn) })
	}
}

func (s *Server) serveFollower(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	timeout := time.AfterFunc(helloTimeout, cancel)
	defer timeout.Stop()
	name := ""
	for scanner := bufio.NewScanner(conn); scanner.Scan(); {
		var message statusMessage
		if json.Unmarshal(scanner.Bytes(), &message) != nil || message.RunID != s.world.RunID || message.Name == "" {
			break
		}
		if name == "" {
			name = message.Name
			timeout.Stop()
			go s.sendStates(ctx, conn)
		}
		s.mutex.Lock()
		s.followers[name] = follower{conn, message.Status}
		s.mutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.followers[name].conn == conn { // A restarted follower may have connected again already.
		delete(s.followers, name)
	}
}

func (s *Server) sendStates(ctx context.Context, conn net.Conn) {
	for encoder := json.NewEncoder(conn); ; {
		state, replaced := s.world.WatchState()
		if encoder.Encode(state) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		}
	}
}
