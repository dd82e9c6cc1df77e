package e2e

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/serinth-live/serinth/client"
	"github.com/serinth-live/serinth/internal/sim/simtest"
)

func TestVenueCheckIsTheSameInTheCommandAndTheAPI(t *testing.T) {
	const seats = "Export of Hall 2\nSection;Row;Seat;X;Y\nA;AA;007;-1,5;2\nB;1;1;150;0\n"
	const gateways = "gateway_id,x,y\nwest,0,0\nmiddle,75,0\n"
	binary, gatewaysPath := simtest.GetBinary(t), simtest.WriteFile(t, "gateways.csv", gateways)
	result := simtest.RunCommand(t, binary, "venue", "check", simtest.WriteFile(t, "seats.csv", seats), "--gateways", gatewaysPath, "--json")
	var report client.VenueReport
	decoder := json.NewDecoder(strings.NewReader(result.Stdout))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&report); err != nil {
		t.Fatalf("%v: %+v", err, result)
	}
	if report.BoundsM != [4]float64{-1.5, 0, 150, 2} || report.Coverage.SingleGateway.SeatCount != 1 || report.Coverage.SingleGateway.Examples[0].Section != "B" {
		t.Errorf("report = %s", result.Stdout)
	}
	result = simtest.RunCommand(t, binary, "venue", "check", simtest.WriteFile(t, "seats.csv", seats+"A;AA;007;0;0\n"))
	if result.ExitCode != 2 || !strings.Contains(result.Stderr, "seats.csv: line 5: duplicate seat") {
		t.Errorf("a duplicate seat gave %+v", result)
	}

	api := simtest.StartCluster(t, simtest.SmallScenario).API
	if remote, err := api.CheckVenue(t.Context(), client.VenueRequest{SeatsCSV: seats, GatewaysCSV: gateways}); err != nil || !reflect.DeepEqual(remote, report) {
		t.Errorf("the API's report is %+v with error %v, expected %+v", remote, err, report)
	}
	if current, err := api.GetVenueReport(t.Context()); err != nil || current.SeatCount != 500 || current.Coverage.CoveredShare != 1 {
		t.Errorf("the cluster's venue has report %+v with error %v, expected its 500 covered seats", current, err)
	}
}
