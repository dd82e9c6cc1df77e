//go:build leaderless

package main

import "github.com/serinth-live/serinth/experiments/leaderless"

func init() { runAggregator = leaderless.Run }
