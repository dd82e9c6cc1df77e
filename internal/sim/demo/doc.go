// Package demo is the show and the web server of serinth demo.
//
// The server gives the browser one origin for the whole demo: the console's files, the API of whichever
// hub is alive, and under /simulation/ what only a simulator can offer, namely the picture that the bands
// really show and buttons that cause failures. Everything but the files requires a token.
package demo
