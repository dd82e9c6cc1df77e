package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

const (
	inputHubCount    = 2
	ddpPayloadSize   = 1440
	ddpVersion       = 0x40
	ddpPush          = 0x01
	ddpRGB8          = 0x0b
	ddpDisplay       = 1
	pixelFramePeriod = 25 * time.Millisecond
)

func (w *workload) dialInput(hub int) (net.Conn, error) {
	parsed, err := url.Parse(w.urls[hub])
	if err != nil {
		return nil, err
	}
	return net.Dial("udp4", net.JoinHostPort(parsed.Hostname(), strconv.Itoa(w.inputPort+hub)))
}

// configureInput makes the hubs accept DDP from this machine only.
func (w *workload) configureInput() error {
	if w.inputPort == 0 {
		return nil
	}
	connection, err := w.dialInput(0)
	if err != nil {
		return err
	}
	defer connection.Close()
	source, listenHost := connection.LocalAddr().(*net.UDPAddr).IP, "0.0.0.0"
	if source.IsLoopback() {
		listenHost = source.String()
	}
	input := map[string]any{"protocol": "ddp", "listen": fmt.Sprint(listenHost, ":", w.inputPort), "sources": []string{source.String()}}
	if result := w.submit("setup", http.MethodPut, "/v1/inputs", encodeJSON(map[string]any{"inputs": []any{input}, "port_per_hub": true})); !result.isSuccess() {
		return fmt.Errorf("configure the input: %v", result)
	}
	return nil
}

// sendPixels sends synchronised frames of one colour each to both input hubs.
func (w *workload) sendPixels(ctx context.Context) {
	if w.inputPort == 0 {
		return
	}
	var connections []net.Conn
	for hub := range min(inputHubCount, len(w.urls)) {
		if connection, err := w.dialInput(hub); err == nil {
			defer connection.Close()
			connections = append(connections, connection)
		}
	}
	for sleep(ctx, pixelFramePeriod) {
		pixels, offset := bytes.Repeat([]byte{chooseDimLevel(), chooseDimLevel(), chooseDimLevel()}, w.seatCount), 0
		for payload := range slices.Chunk(pixels, ddpPayloadSize) {
			packet := binary.BigEndian.AppendUint32([]byte{ddpVersion, 0, ddpRGB8, ddpDisplay}, uint32(offset))
			packet = append(binary.BigEndian.AppendUint16(packet, uint16(len(payload))), payload...)
			if offset += len(payload); offset == len(pixels) {
				packet[0] |= ddpPush
			}
			for _, connection := range connections {
				_, _ = connection.Write(packet) // Fails while that hub is down.
			}
		}
	}
}
