package feed

import (
	"context"
	"crypto/cipher"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/serinth-live/serinth/internal/transport"
)

// idleFrameInterval is how often an idle message keeps the stream alive while frames travel as datagrams.
const idleFrameInterval = 15

// datagramWriter sends frame messages as datagrams, and passes the others to a stream.
type datagramWriter struct {
	errors   prometheus.Counter
	stream   messageWriter
	socket   net.PacketConn
	address  net.Addr
	cipher   cipher.AEAD
	part     [maxPartSize]byte
	datagram [maxDatagramSize]byte
}

func (s *Server) serveDatagramSubscriber(ctx context.Context, conn *transport.Conn) error {
	if err := conn.SetReadDeadline(time.Now().Add(streamTimeout)); err != nil {
		return err
	}
	kind, payload, err := conn.Receive()
	if err != nil {
		return err
	} else if kind != kindDatagramRequest {
		return errMalformed
	}
	request, requestErr := parseDatagramRequest(payload)
	aead, cipherErr := newDatagramCipher(request.key)
	peerIP, addressErr := conn.GetPeerIP() // A gateway cannot direct frames at another host.
	if err := errors.Join(requestErr, cipherErr, addressErr); err != nil {
		return err
	}
	socket, err := s.network.ListenPacket(":0")
	if err != nil {
		return err
	}
	defer socket.Close()
	return s.serveSubscriber(ctx, conn, &datagramWriter{
		errors: s.datagramErrors, stream: conn, socket: socket, cipher: aead,
		address: net.UDPAddrFromAddrPort(netip.AddrPortFrom(peerIP, request.port)),
	})
}

// Write implements messageWriter for messages of one part.
func (w *datagramWriter) Write(kind byte, parts ...[]byte) {
	frame, err := parseFrame(parts[0])
	if kind != kindFrame || err != nil {
		w.stream.Write(kind, parts...)
		return
	}
	if frame.Number%idleFrameInterval == 0 {
		w.stream.Write(kindIdle)
	}
	for part := range splitFrame(frame, &w.part) {
		if _, err := w.socket.WriteTo(w.cipher.Seal(w.datagram[:0], nil, part, nil), w.address); err != nil {
			w.errors.Inc()
		}
	}
}
