package mediastore

import "testing"

func TestGetGCPercent(t *testing.T) {
	for _, test := range []struct {
		name                         string
		clipSize, liveSize, expected int
	}{
		{"no clips", 0, 40 << 20, 100},
		{"before the first collection", 0, 0, 100},
		{"half of the heap", 20 << 20, 40 << 20, 50},
		{"a full library", 1 << 30, 1<<30 + 20<<20, minGCPercent},
		{"loaded since the last collection", 80 << 20, 40 << 20, minGCPercent},
	} {
		if actual := getGCPercent(test.clipSize, test.liveSize); actual != test.expected {
			t.Errorf("%s: percent = %d, expected %d", test.name, actual, test.expected)
		}
	}
}
