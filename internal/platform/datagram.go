package platform

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// datagramSocket is a UDP socket with the system calls of socket.go.
type datagramSocket struct {
	*net.UDPConn
	receive, send *socketCall
	isIPv4        bool
}

func wrapDatagrams(conn *net.UDPConn) (net.PacketConn, error) {
	receive, send, err := newSocketCalls(conn)
	if err != nil {
		conn.Close()
		return nil, err
	}
	receive.address, send.address = new(unix.RawSockaddrInet6), new(unix.RawSockaddrInet6)
	// A dual-stack socket reports its address in 16 bytes.
	return &datagramSocket{conn, receive, send, len(conn.LocalAddr().(*net.UDPAddr).IP) == net.IPv4len}, nil
}

// getPortBytes returns the port field, which is in network byte order and at the same offset in both families.
func getPortBytes(address *unix.RawSockaddrInet6) []byte {
	return (*[2]byte)(unsafe.Pointer(&address.Port))[:]
}

func asIPv4(address *unix.RawSockaddrInet6) *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(address))
}

func (s *datagramSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	call := s.receive
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.addressSize = unix.SizeofSockaddrInet6
	size, err := call.transfer("read", buffer)
	if err != nil {
		return 0, nil, err
	}
	host := netip.AddrFrom16(call.address.Addr)
	if s.isIPv4 {
		host = netip.AddrFrom4(asIPv4(call.address).Addr)
	}
	source := net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, binary.BigEndian.Uint16(getPortBytes(call.address))))
	if !s.isIPv4 && call.address.Scope_id != 0 {
		source.Zone = strconv.Itoa(int(call.address.Scope_id))
	}
	return size, source, nil
}

func (s *datagramSocket) WriteTo(data []byte, destination net.Addr) (int, error) {
	target, isUDP := destination.(*net.UDPAddr)
	if !isUDP || target == nil || target.Zone != "" || target.IP.To16() == nil || s.isIPv4 && target.IP.To4() == nil {
		return s.UDPConn.WriteTo(data, destination) // It resolves the zone, or explains the error.
	}
	call := s.send
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if s.isIPv4 {
		*asIPv4(call.address), call.addressSize = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: [4]byte(target.IP.To4())}, unix.SizeofSockaddrInet4
	} else {
		*call.address, call.addressSize = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: [16]byte(target.IP.To16())}, unix.SizeofSockaddrInet6
	}
	binary.BigEndian.PutUint16(getPortBytes(call.address), uint16(target.Port))
	return call.transfer("write", data)
}
