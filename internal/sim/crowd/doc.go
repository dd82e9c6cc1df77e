// Package crowd is the process that simulates the wristbands of one region of a venue.
//
// Every band runs package band on its own oscillator, with a random offset and drift. Reference time
// reaches a band only through that oscillator, and leaves it only as the instant of a play or a report,
// which goes to the checker.
//
// The core is a discrete-event simulation that trails real time. Every stepInterval it takes the packets
// that have become usable, and replays them cell by cell, so that one tile's bands stay in the processor's
// cache. A band's timers fire in order with its packets. No result depends on when a step runs, except
// that reports reach the gateways and faults take effect at the end of a step.
package crowd
