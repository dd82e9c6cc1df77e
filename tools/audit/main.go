package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
)

type options struct {
	hubURLs, tokenFile, caFile, clusterFile, faultMix, historyFile, replayFile string
	duration                                                                   time.Duration
	seed                                                                       uint64
	inputPort                                                                  int
	isLagChecked                                                               bool
}

func main() {
	var o options
	flag.StringVar(&o.hubURLs, "hubs", "", "comma-separated API URLs, in the order of the hubs' indexes")
	flag.StringVar(&o.tokenFile, "token-file", "", "the operator's token; reader.token is read from beside it, if present")
	flag.StringVar(&o.caFile, "ca-file", "", "ca.pem, for https URLs")
	flag.StringVar(&o.clusterFile, "cluster", "", "cluster.json of a local demo, instead of -hubs and -token-file")
	flag.StringVar(&o.faultMix, "faults", "none", "faults to inject, with -cluster: none, single, overlap, hubs or aggregators")
	flag.StringVar(&o.historyFile, "history", "audit.jsonl", "output file for the history")
	flag.StringVar(&o.replayFile, "replay", "", "check this history file instead of recording one")
	flag.DurationVar(&o.duration, "duration", time.Minute, "duration of the workload")
	flag.Uint64Var(&o.seed, "seed", 1, "selects the faults")
	flag.IntVar(&o.inputPort, "input-port", 0, "UDP port for DDP input; hub N listens on this plus N. 0: no live input")
	flag.BoolVar(&o.isLagChecked, "check-lag", true, "check the delays of totals and evacuations; turn it off if faults from outside overlap")
	flag.Parse()

	operations, err := readOrRecordHistory(o)
	if err != nil {
		log.Print(err)
		os.Exit(2)
	}
	var skippedNames []string
	if !o.isLagChecked {
		skippedNames = []string{"totals_progress", "evacuation_delay"}
	} else if o.faultMix != "none" && o.faultMix != "single" {
		skippedNames = []string{"totals_progress"}
	}
	if !printResults(os.Stdout, runChecks(newHistory(operations), skippedNames...)) {
		os.Exit(1)
	}
}

func readOrRecordHistory(o options) ([]operation, error) {
	if o.replayFile != "" {
		return readHistoryFile(o.replayFile)
	}
	var cluster clusterFile
	urls := strings.Split(o.hubURLs, ",")
	if o.clusterFile != "" {
		var err error
		if cluster, err = readClusterFile(o.clusterFile); err != nil {
			return nil, err
		}
		urls, o.tokenFile = cluster.getHubURLs(), cluster.TokenFile
	}
	r, err := newRecorder(urls, o.tokenFile, o.caFile)
	if err != nil {
		return nil, err
	}
	faults, err := newInjector(r, cluster, o.faultMix, rand.New(rand.NewPCG(o.seed, 0)))
	if err != nil {
		return nil, err
	}
	defer faults.close()
	readerToken, _ := readToken(filepath.Join(filepath.Dir(o.tokenFile), "reader.token")) // Optional.
	w := &workload{recorder: r, readerToken: readerToken, inputPort: o.inputPort}
	if err := w.prepare(); err != nil {
		return nil, fmt.Errorf("prepare the cluster: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), o.duration)
	defer cancel()
	w.run(ctx, faults.run)
	w.readFinalState()
	return r.getOperations(), writeHistoryFile(o.historyFile, r.getOperations())
}
