// Package radio defines the packets that gateways and wristbands exchange, the
// time base that those packets refer to, and the interface of a gateway's
// radio. docs/radio-protocol.md specifies the same formats for firmware.
//
// The downlink carries tiles, beacons and address assignments under one
// broadcast key. The uplink carries reports under a key for each band. Every
// packet ends with a 64-bit SipHash-2-4 MAC of the preceding bytes, and every
// integer is little-endian.
//
// Append functions encode into the caller's buffer and Parse functions decode
// into the caller's struct, so neither allocates. A Parse function verifies the
// MAC first and leaves its destination unchanged on error. All functions are
// safe for concurrent use.
package radio
