#!/bin/bash
# Records the data directories of one hub and one aggregator, and what the API answered, in NEW_DIRECTORY.
# Run it from the repository's root for each release that changes a stored format. Never change a recording.
# It needs curl and jq.
set -euo pipefail
output=${1:?usage: record.sh NEW_DIRECTORY}
mkdir "$output"
work=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
serinth=$work/serinth
go build -o "$serinth" ./cmd/serinth
export SERINTH_DIR=$work/demo
cat > "$work/scenario.yaml" <<END
name: stored
venue: {diameter_m: 40, band_count: 120, gateway_count: 2}
cluster: {hub_count: 1, aggregator_count: 1}
bands: {report_interval: 500ms}
END
cat > "$work/show.yaml" <<END
name: Stored
media: {picture: picture.png}
cues: [{number: 1, effect: media, params: {media: picture}}, {number: 2, label: Second, effect: wave, fade: 1}]
END
"$serinth" show preview examples/show.yaml "$work/picture.png" --size 64
"$serinth" demo --scenario "$work/scenario.yaml" --dir "$SERINTH_DIR" &
until [ -f "$SERINTH_DIR/cluster.json" ]; do sleep 0.2; done
query() { jq -r "$1" "$SERINTH_DIR/cluster.json"; }

use_cluster() {
	"$serinth" cluster status --wait 1m
	"$serinth" show load "$work/show.yaml"
	"$serinth" show go
	"$serinth" show resume
	"$serinth" contest open "$1" --duration 2s
	"$serinth" cue fire solid color="$2"
	until "$serinth" contest list | grep -q final; do sleep 1; done
}

# What happens before the backup ends up in snapshots, and what happens after it in the logs.
use_cluster "In the snapshot" '#ff0000'
"$serinth" cluster backup "$output/backup.zip"
kill -KILL $(query '.nodes[] | select(.name | test("hub|aggregator")) | .pid')
"$serinth" cluster restore "$output/backup.zip" --output "$work/restored" --event 2
"$serinth" hub --config "$work/restored/hub-0" & hub=$!
"$serinth" aggregator --config "$work/restored/aggregator-0" & aggregator=$!
use_cluster "In the log" '#0000ff'
"$serinth" evacuation start
"$serinth" evacuation release
kill -KILL $(query '.nodes[] | select(.name | test("gateway")) | .pid')
sleep 2

token=$(cat "$(query .operator_token_file)")
for path in cues 'totals?event=1' 'totals?event=2' 'leaderboard?limit=5' 'contests?event=1' 'contests?event=2' evacuation events show media venue membership; do
	curl -sSf -H "Authorization: Bearer $token" "$(query '.nodes[0].api_url')/v1/$path" | jq --arg path "/v1/$path" '{($path): .}'
done | jq -s 'add | ."/v1/evacuation" |= {on, id}' > "$output/responses.json"
kill -KILL $hub $aggregator
cp -r "$work/restored/hub-0/data" "$output/hub"
cp -r "$work/restored/aggregator-0/data" "$output/aggregator"
