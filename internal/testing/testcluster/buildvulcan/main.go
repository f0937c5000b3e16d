// Command buildvulcan builds the binary that cluster tests run, and prints its path.
package main

import (
	"fmt"
	"log"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func main() {
	path, err := testcluster.BuildVulcan()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(path)
}
