package udpgroup

import (
	"fmt"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const udpHeaderSize = 8

// spreadDatagrams makes the kernel deliver each datagram to one of the sockets. By default it would
// choose by source address, and so put all of one desk's datagrams in one buffer.
func spreadDatagrams(descriptors []int, keyOffset int) error {
	modulo := bpf.ALUOpConstant{Op: bpf.ALUOpMod, Val: uint32(len(descriptors))}
	if keyOffset == 0 {
		return attachProgram(descriptors[0], unix.SO_ATTACH_REUSEPORT_CBPF, []bpf.Instruction{bpf.LoadExtension{Num: bpf.ExtRand}, modulo, bpf.RetA{}})
	}
	// Every socket is offered each broadcast datagram, so each must refuse those of the others.
	// This filter sees the UDP header, which the program that chooses a socket does not.
	for index, descriptor := range descriptors {
		err := attachProgram(descriptor, unix.SO_ATTACH_FILTER, append(loadKey(udpHeaderSize+keyOffset),
			modulo,
			bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(index), SkipFalse: 1},
			bpf.RetConstant{Val: udpHeaderSize + maxDatagramSize},
			bpf.RetConstant{Val: 0},
		))
		if err != nil {
			return err
		}
	}
	return attachProgram(descriptors[0], unix.SO_ATTACH_REUSEPORT_CBPF, append(loadKey(keyOffset), modulo, bpf.RetA{}))
}

// loadKey returns instructions that load the byte at offset, or 0 if the datagram is too short.
func loadKey(offset int) []bpf.Instruction {
	return []bpf.Instruction{
		bpf.LoadExtension{Num: bpf.ExtLen},
		bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: uint32(offset), SkipTrue: 2},
		bpf.LoadConstant{Dst: bpf.RegA, Val: 0},
		bpf.Jump{Skip: 1},
		bpf.LoadAbsolute{Off: uint32(offset), Size: 1},
	}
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
