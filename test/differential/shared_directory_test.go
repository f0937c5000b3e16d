package differential

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestSharedDirectoryAgreesWithLocalDirectory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2, Configure: collectGarbageEarly})
	directories := []string{cluster.Mounts[0] + "/shared", cluster.Mounts[1] + "/shared"}
	require.NoError(t, os.Mkdir(directories[0], 0o755))
	require.NoError(t, unix.Setxattr(directories[0], namespacepb.SharedDirectoryXattr, nil, 0))
	for name, profile := range map[string]func(generator) program{
		"AnyOpens":        generator.generateAnyOpens,
		"OneDescriptor":   generator.generateOneDescriptor,
		"FollowedAppends": generator.generateFollowedAppends,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed < *firstSeed+*programCount; seed++ {
				if report := checkProgram(t, directories, generateProgram(profile, seed)); report != "" {
					t.Fatalf("-run %s -seed %d -programs 1\n%s", t.Name(), seed, report)
				}
			}
		})
	}
}

// generateAnyOpens makes any call through opens with any flags, in any order, on one mount.
func (g generator) generateAnyOpens() program {
	drawOpen := func(slot int) []call {
		return []call{
			{Name: "open", Slot: slot, Flags: chooseOne(g, g.drawOpenFlags(), unix.O_RDONLY, unix.O_RDWR)},
			{Name: "mmap", Slot: slot, Flags: chooseOne(g, readWrite, readWrite, unix.PROT_READ)},
		}
	}
	drawAccess := func(slot int) step {
		if g.drawBoolean(20) {
			return newStep(chooseOne(g,
				call{Name: chooseOne(g, "fsync", "msync", "munmap", "close"), Slot: slot},
				call{Name: chooseOne(g, "stat", "read-file", "write-file"), Length: g.drawOffset()}))
		}
		return newStep(chooseOne(g, g.drawRangeCall(slot, "load", "store"), g.drawRead(slot), g.drawWrite(slot)))
	}
	setup := []call{{Name: "write-file", Length: g.extent}}
	for slot := range spareSlot {
		setup = append(setup, drawOpen(slot)...)
	}
	return newProgram(setup, func() step {
		switch slot := g.IntN(spareSlot); {
		case g.drawBoolean(5):
			accesses := repeatSteps(3, func() step { return drawAccess(spareSlot) })
			return newStep(newFork(append(program{newRequiredStep(drawOpen(spareSlot)...)}, accesses...)...))
		case g.drawBoolean(10):
			return newStep(drawOpen(slot)...)
		default:
			return drawAccess(slot)
		}
	})
}
