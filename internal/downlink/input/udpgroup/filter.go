package udpgroup

import (
	"fmt"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const udpHeaderSize = 8

// spreadDatagrams makes the kernel deliver each datagram to one of the sockets. By default it would
// choose by source address, and so put all of one desk's datagrams in one buffer.
func spreadDatagrams(descriptors []int, broadcastKeyOffset int) error {
	socketCount := uint32(len(descriptors))
	err := attachProgram(descriptors[0], unix.SO_ATTACH_REUSEPORT_CBPF, []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtRand},
		bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: socketCount},
		bpf.RetA{},
	})
	if err != nil || broadcastKeyOffset == 0 {
		return err
	}
	// Every socket is offered each broadcast datagram, and keeps it if key mod socketCount is its index.
	// The key of a datagram that is too short to have one is its length.
	keyOffset := uint32(udpHeaderSize + broadcastKeyOffset)
	for index, descriptor := range descriptors {
		err := attachProgram(descriptor, unix.SO_ATTACH_FILTER, []bpf.Instruction{
			bpf.LoadExtension{Num: bpf.ExtType},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: unix.PACKET_HOST, SkipTrue: 5},
			bpf.LoadExtension{Num: bpf.ExtLen},
			bpf.JumpIf{Cond: bpf.JumpLessOrEqual, Val: keyOffset, SkipTrue: 1},
			bpf.LoadAbsolute{Off: keyOffset, Size: 1},
			bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: socketCount},
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(index), SkipFalse: 1},
			bpf.RetConstant{Val: maxDatagramSize + udpHeaderSize},
			bpf.RetConstant{Val: 0},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func attachProgram(descriptor, option int, instructions []bpf.Instruction) error {
	assembled, err := bpf.Assemble(instructions)
	if err != nil {
		return err
	}
	filters := make([]unix.SockFilter, len(assembled))
	for index, instruction := range assembled {
		filters[index] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	if err := unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, option, &unix.SockFprog{Len: uint16(len(filters)), Filter: &filters[0]}); err != nil {
		return fmt.Errorf("attach socket filter: %w", err)
	}
	return nil
}
