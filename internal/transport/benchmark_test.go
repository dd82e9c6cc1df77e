package transport_test

import (
	"fmt"
	"testing"

	"github.com/serinth-live/serinth/internal/transport"
	"github.com/serinth-live/serinth/internal/transport/transporttest"
)

func BenchmarkStreamRoundTrip(b *testing.B) {
	for _, size := range []int{32, 2000 * 32} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			f := startHub(b, transporttest.NewCluster(b, 1, 1))
			conn, err := f.startClient(b, "gateway/0").Dial(b.Context(), f.hub, "echo")
			if err != nil {
				b.Fatal(err)
			}
			defer conn.Close()
			payload := make([]byte, size)
			b.ReportAllocs()
			for b.Loop() {
				if err = conn.Send(1, payload); err == nil {
					_, _, err = conn.Receive()
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkCallRoundTrip(b *testing.B) {
	f := startHub(b, transporttest.NewCluster(b, 1, 1))
	client := f.startClient(b, "gateway/0")
	b.ReportAllocs()
	for b.Loop() {
		if _, err := transport.Call[string](b.Context(), client, f.hub, "greet", "hello"); err != nil {
			b.Fatal(err)
		}
	}
}
