package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"log"
	"os"

	"github.com/vulcan-fs/vulcan/client"
)

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// A job writes its output under a temporary name and publishes it atomically.
func Example() {
	ctx := context.Background()
	cluster, err := client.Connect(ctx, client.Options{}) // Reads $VULCAN_CONFIG.
	check(err)
	defer cluster.Close()
	check(cluster.MkdirAll(ctx, "/runs/42", 0o755))

	output, err := cluster.Create(ctx, "/runs/42/.counts.tmp")
	check(err)
	defer output.Discard()
	fmt.Fprintln(output, "chr1 1830")
	check(output.Close()) // The file is saved only if Close succeeds.
	check(cluster.Rename(ctx, "/runs/42/.counts.tmp", "/runs/42/counts.txt"))

	contents, err := cluster.ReadFile(ctx, "/runs/42/counts.txt")
	check(err)
	fmt.Printf("%s", contents)
	// Output: chr1 1830
}

func ExampleClient_FS() {
	ctx := context.Background()
	cluster, err := client.Connect(ctx, client.Options{})
	check(err)
	defer cluster.Close()
	check(cluster.MkdirAll(ctx, "/references/phage", 0o755))
	check(cluster.WriteFile(ctx, "/references/phage/lambda.fa", []byte(">lambda\nGGGCGGCGAC\n"), 0o644))

	matches, err := fs.Glob(cluster.FS(ctx), "references/*/*.fa")
	check(err)
	fmt.Println(matches)
	// Output: [references/phage/lambda.fa]
}

func ExampleClient_Restore() {
	ctx := context.Background()
	cluster, err := client.Connect(ctx, client.Options{})
	check(err)
	defer cluster.Close()
	check(cluster.MkdirAll(ctx, "/sheets", 0o755))
	check(cluster.WriteFile(ctx, "/sheets/samples.csv", []byte("NA12878\n"), 0o644))
	check(cluster.RemoveAll(ctx, "/sheets"))

	_, err = cluster.Restore(ctx, "/sheets", client.RestoreOptions{})
	check(err)
	contents, err := cluster.ReadFile(ctx, "/sheets/samples.csv")
	check(err)
	fmt.Printf("%s", contents)
	// Output: NA12878
}

// Taking the lock moves the working copy to the newest version, and Close saves
// it before it releases the lock, so no machine loses an increment.
func ExampleFile_Lock() {
	ctx := context.Background()
	cluster, err := client.Connect(ctx, client.Options{})
	check(err)
	defer cluster.Close()
	check(cluster.WriteFile(ctx, "/next-run", []byte("42"), 0o644))

	counter, err := cluster.OpenFile(ctx, "/next-run", os.O_RDWR, 0)
	check(err)
	defer counter.Discard()
	check(counter.Lock(client.LockExclusive))
	var runNumber int
	_, err = fmt.Fscan(counter, &runNumber)
	check(err)
	_, err = counter.WriteAt(fmt.Append(nil, runNumber+1), 0)
	check(err)
	check(counter.Close())
	fmt.Println(runNumber)
	// Output: 42
}
