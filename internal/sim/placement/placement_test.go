package placement

import (
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/internal/config"
	"github.com/serinth-live/serinth/internal/sim/scenario"
	"github.com/serinth-live/serinth/internal/venue"
)

func newTestPlan(t *testing.T, text string, hostCount int) (*Plan, *venue.Venue) {
	t.Helper()
	s, built, err := scenario.Parse("s.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	var hosts []string
	for index := range hostCount {
		hosts = append(hosts, fmt.Sprintf("host%d.invalid", index))
	}
	plan, err := NewPlan(s, built, hosts, NewSequentialAllocator(7400))
	if err != nil {
		t.Fatal(err)
	}
	return plan, built
}

func TestEveryHostIsUsedAndHubMachinesAreAlone(t *testing.T) {
	for _, hostCount := range []int{1, 2, 3, 4, 5, 11, 20, 44, 64, 100} {
		plan, _ := newTestPlan(t, "name: arena", hostCount)
		countByHost := map[int]int{plan.CoordinatorIndex: 0}
		addresses := map[string]bool{plan.CoordinatorAddress: true}
		for _, node := range plan.Nodes {
			countByHost[node.HostIndex]++
			role := node.Name.Role()
			if isServer := role == config.RoleHub || role == config.RoleAggregator; hostCount > 3 && (isServer && node.HostIndex != node.Name.Index() || !isServer && node.HostIndex < 3) {
				t.Errorf("%d hosts: %s is on host %d", hostCount, node.Name, node.HostIndex)
			}
			for _, address := range []string{node.Address, node.APIAddress} {
				if address != "" && addresses[address] {
					t.Errorf("%d hosts: %s is used twice", hostCount, address)
				}
				addresses[address] = true
			}
		}
		if len(countByHost) != hostCount {
			t.Errorf("%d hosts: %d are used", hostCount, len(countByHost))
		}
		if hostCount > 3 && plan.CoordinatorIndex != 3 {
			t.Errorf("%d hosts: the coordinator is on host %d, expected 3", hostCount, plan.CoordinatorIndex)
		}
	}
}

func TestRegionsCoverTilesAndListGatewaysInRange(t *testing.T) {
	plan, built := newTestPlan(t, "{name: a, venue: {layout: field, diameter_m: 500, band_count: 5000}, cluster: {crowd_count: 7}}", 1)
	tiles, nextTile := venue.NewTiling(built).Tiles, 0
	for _, crowd := range plan.Crowds {
		if crowd.FirstTile != nextTile || crowd.EndTile <= nextTile {
			t.Fatalf("%s has the tiles %d to %d, expected a range from %d", crowd.Name, crowd.FirstTile, crowd.EndTile, nextTile)
		}
		nextTile = crowd.EndTile
		inRange := map[int]bool{}
		for _, seat := range slices.Concat(tiles[crowd.FirstTile:crowd.EndTile]...) {
			for index := range built.Gateways {
				if venue.DefaultRadioModel.GetLoss(venue.GetDistance(&built.Seats[seat], &built.Gateways[index])) < 1 {
					inRange[index] = true
				}
			}
		}
		if expected := slices.Sorted(maps.Keys(inRange)); !slices.Equal(crowd.Gateways, expected) {
			t.Errorf("%s lists the gateways %v, expected %v", crowd.Name, crowd.Gateways, expected)
		}
	}
	if nextTile != len(tiles) {
		t.Errorf("regions end at tile %d, expected %d", nextTile, len(tiles))
	}
}

func TestReservedPortAdmitsRestartsButNoOtherRun(t *testing.T) {
	var first, second Reservation
	defer first.Close()
	defer second.Close()
	port, err := first.Allocate(Loopback)
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		listener, err := net.Listen("tcp", net.JoinHostPort(Loopback, strconv.Itoa(port)))
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
		if second.reservePort(port) == nil {
			t.Fatalf("port %d was reserved twice", port)
		}
	}
}

func TestReadHosts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts")
	for content, expected := range map[string]string{
		"\ufeffa\r\n\r\n# hubs\n 10.0.0.1 # first\n::1\na": "a 10.0.0.1 ::1 a",
		"a\nb:7400\n": `hosts:2: got "b:7400"`,
		"# none\n":    "lists no host",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if hosts, err := ReadHosts(path); strings.Join(hosts, " ") != expected && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("%q: got %q, %v, expected %q", content, hosts, err, expected)
		}
	}
}
