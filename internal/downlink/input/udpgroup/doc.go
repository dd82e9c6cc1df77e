// Package udpgroup receives bursts of datagrams on one UDP port without loss on a stock Linux kernel.
//
// A stock kernel gives one socket at most 416 KiB of buffer, less than one arena frame of sACN, and 20
// multicast groups. A [Group] is therefore several sockets on the same port, among which the kernel
// spreads the datagrams. Their kernel timestamps restore the order, and reveal how long a datagram
// waited for a process that was paused.
//
// The caller polls: no goroutine wakes for each datagram. A Group is not safe for concurrent use.
package udpgroup
