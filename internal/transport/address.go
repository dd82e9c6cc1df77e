package transport

import "net/netip"

// GetPeerIP returns the address from which the peer connected, or at which it was dialled.
func (c *Conn) GetPeerIP() (netip.Addr, error) {
	address, err := netip.ParseAddrPort(c.stream.RemoteAddr().String())
	return address.Addr(), err
}
