package feed

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"sync"

	"github.com/serinth-live/serinth/internal/transport"
)

// receiveWithDatagrams is receiveMessages with a socket and a key of its own for this connection.
func (c *Client) receiveWithDatagrams(conn *transport.Conn, s *subscription) error {
	socket, err := c.network.ListenPacket(":0")
	if err != nil {
		return err
	}
	var receiver sync.WaitGroup
	defer receiver.Wait()
	defer socket.Close()
	address, addressErr := netip.ParseAddrPort(socket.LocalAddr().String())
	request := datagramRequest{port: address.Port()}
	_, keyErr := rand.Read(request.key[:])
	aead, cipherErr := newDatagramCipher(request.key)
	if err := errors.Join(addressErr, keyErr, cipherErr); err != nil {
		return err
	}
	if err := conn.Send(kindDatagramRequest, appendDatagramRequest(nil, request)); err != nil {
		return err
	}
	receiver.Go(func() {
		defer conn.Close()
		c.receiveDatagrams(socket, aead, s)
	})
	return c.receiveMessages(conn, s)
}

// receiveDatagrams returns when the socket fails or is closed. A replayed datagram is only a duplicate.
func (c *Client) receiveDatagrams(socket net.PacketConn, aead cipher.AEAD, s *subscription) {
	datagram, part := make([]byte, maxDatagramSize), make([]byte, 0, maxDatagramSize)
	for {
		size, _, err := socket.ReadFrom(datagram)
		if err != nil {
			return
		}
		payload, openErr := aead.Open(part, nil, datagram[:size], nil)
		frame, err := parseFrame(payload)
		if openErr != nil || err != nil {
			c.malformed.Inc()
			continue
		}
		if frame.IsPartial = true; c.sink.AddFrame(frame) {
			c.recordTimelyFrame(s)
		}
	}
}
