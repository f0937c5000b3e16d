// Command append32 PATH LETTER appends five large records of LETTER with the flags of pwritev2, which the kernel does
// not pass to FUSE.
package main

import (
	"bytes"
	"log"
	"os"

	"golang.org/x/sys/unix"
)

func main() {
	const recordBytes, recordCount = 2<<20 + 1, 5
	file, err := os.OpenFile(os.Args[1], os.O_WRONLY, 0)
	if err != nil {
		log.Fatal(err)
	}
	record := bytes.Repeat([]byte(os.Args[2]), recordBytes)
	for range recordCount {
		buffers := [][]byte{record[:1], record[1:]}
		if _, err := unix.Pwritev2(int(file.Fd()), buffers, 0, unix.RWF_APPEND|unix.RWF_DSYNC); err != nil {
			log.Fatal(err)
		}
	}
}
