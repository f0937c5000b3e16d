package model

import (
	"io/fs"
	"path"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/block"
)

// Few names make collisions frequent. One is not UTF-8.
var entryNames = []string{"a", "b", "c", "d", "e", "f", "g h", "\xff"}

var operations = []struct {
	weight  int
	perform func(*run)
}{
	{10, (*run).makeDirectory},
	{8, (*run).writeFile},
	{2, (*run).makeSymlink},
	{4, (*run).makeHardLink},
	{16, (*run).renamePath},
	{7, (*run).removePath},
	{3, (*run).changeMode},
	{2, (*run).truncatePath},
	{12, (*run).statPath},
	{5, (*run).listDirectory},
	{5, (*run).readFile},
	{6, (*run).openHandle},
	{10, (*run).changeHandle},
	{5, (*run).readHandle},
	{3, (*run).syncHandle},
	{3, (*run).closeHandle},
}

func (r *run) runRandomOperation() {
	clientIndex := r.random.IntN(len(r.clients))
	r.client = r.clients[clientIndex]
	totalWeight := 0
	for _, operation := range operations {
		totalWeight += operation.weight
	}
	choice := r.random.IntN(totalWeight)
	for _, operation := range operations {
		if choice -= operation.weight; choice < 0 {
			r.recordStep("client %d", clientIndex)
			operation.perform(r)
			return
		}
	}
}

func chooseElement[Element any](r *run, elements []Element) Element {
	return elements[r.random.IntN(len(elements))]
}

func (r *run) isChosen(percent int) bool {
	return r.random.IntN(100) < percent
}

// choosePath returns a path below the run's root. Its last component is chosen
// among the existing entries with the given probability. Some paths lead through
// symbolic links, files or absent names.
func (r *run) choosePath(existingPercent int) string {
	chosen, directory := r.rootPath, r.root
	for len(directory.children) > 0 && r.isChosen(85) {
		name := chooseElement(r, directory.listNames())
		if directory.children[name].isDirectory() {
			chosen, directory = chosen+"/"+name, directory.children[name]
		} else if directory.children[name].isSymlink() && r.isChosen(30) {
			return chosen + "/" + name + "/" + chooseElement(r, entryNames)
		} else if r.isChosen(30) {
			break
		}
	}
	switch {
	case len(directory.children) > 0 && r.isChosen(existingPercent):
		return chosen + "/" + chooseElement(r, directory.listNames())
	case r.isChosen(5):
		chosen += "/" + chooseElement(r, entryNames)
	}
	return chosen + "/" + chooseElement(r, entryNames)
}

// chooseSize returns a positive length or offset, sometimes beside a block boundary.
func (r *run) chooseSize() int {
	switch choice := r.random.IntN(100); {
	case choice < 60:
		return 1 + r.random.IntN(300)
	case choice < 97:
		return 1 + r.random.IntN(200<<10)
	default:
		return block.MaxSize - 2 + r.random.IntN(5)
	}
}

func (r *run) generateBytes() []byte {
	data := make([]byte, r.chooseSize())
	_, _ = r.bytes.Read(data) // ChaCha8 never fails.
	return data
}

func (r *run) choosePermissions() fs.FileMode {
	return fs.FileMode(r.random.IntN(0o1000))
}

func (r *run) makeDirectory() {
	path, permissions := r.choosePath(5), r.choosePermissions()
	r.recordStep("mkdir %q", path)
	r.checkResult(r.client.Mkdir(r.ctx, path, permissions), r.tree.addNode(path, newDirectory(permissions)))
}

func (r *run) writeFile() {
	path, data, permissions := r.choosePath(30), r.generateBytes(), r.choosePermissions()
	r.recordStep("write %d bytes to %q", len(data), path)
	file, _, expected := r.tree.createFile(path, permissions, false)
	if r.checkResult(r.client.WriteFile(r.ctx, path, data, permissions), expected) {
		file.contents = data
	}
}

func (r *run) makeSymlink() {
	path, target := r.choosePath(5), r.choosePath(90)
	if r.isChosen(50) {
		target = chooseElement(r, entryNames)
	}
	r.recordStep("symlink %q -> %q", path, target)
	r.checkResult(r.client.Symlink(r.ctx, target, path), r.tree.addNode(path, &node{mode: fs.ModeSymlink | 0o777, target: target}))
}

func (r *run) makeHardLink() {
	oldPath, newPath := r.choosePath(95), r.choosePath(5)
	r.recordStep("link %q %q", oldPath, newPath)
	r.checkResult(r.client.Link(r.ctx, oldPath, newPath), r.tree.linkNode(oldPath, newPath))
}

func (r *run) renamePath() {
	kind := chooseElement(r, []renameKind{renameReplace, renameReplace, renameNoReplace, renameExchange})
	oldPath, newPath := r.choosePath(95), r.choosePath([]int{40, 20, 90}[kind])
	r.recordStep("rename %q %q, kind %d", oldPath, newPath, kind)
	isCrossShard := r.getParentShard(oldPath) != r.getParentShard(newPath)
	var err error
	switch kind {
	case renameReplace:
		err = r.client.Rename(r.ctx, oldPath, newPath)
	case renameNoReplace:
		err = r.client.RenameNoReplace(r.ctx, oldPath, newPath)
	case renameExchange:
		err = r.client.Exchange(r.ctx, oldPath, newPath)
	}
	if r.checkResult(err, r.tree.renameEntry(oldPath, newPath, kind)) && isCrossShard {
		r.crossShardRenameCount++
	}
}

// getParentShard returns the shard of the entry at entryPath, or 0 if its directory is absent.
func (r *run) getParentShard(entryPath string) uint32 {
	if _, failure := r.tree.resolveEntry(entryPath, false); failure != nil {
		return 0
	}
	layout, err := r.client.Inspect(r.ctx, path.Dir(entryPath)+"/")
	require.NoError(r, err)
	return layout.Shard
}

func (r *run) removePath() {
	path, isRecursive := r.choosePath(90), r.isChosen(5)
	r.recordStep("remove %q, recursive %t", path, isRecursive)
	remove := r.client.Remove
	if isRecursive {
		remove = r.client.RemoveAll
	}
	r.checkResult(remove(r.ctx, path), r.tree.removeEntry(path, isRecursive))
}

func (r *run) changeMode() {
	path, permissions := r.choosePath(90), r.choosePermissions()
	r.recordStep("chmod %q %s", path, permissions)
	changed, expected := r.tree.resolveNode(path, true)
	if r.checkResult(r.client.Chmod(r.ctx, path, permissions), expected) {
		changed.mode = changed.mode.Type() | permissions
	}
}

func (r *run) truncatePath() {
	path, size := r.choosePath(90), r.chooseSize()-1
	r.recordStep("truncate %q to %d", path, size)
	file, expected := r.tree.resolveFile(path)
	if r.checkResult(r.client.Truncate(r.ctx, path, int64(size)), expected) {
		file.contents = resizeBytes(file.contents, size)
	}
}

func (r *run) statPath() {
	path, followsLink := r.choosePath(80), r.isChosen(50)
	r.recordStep("stat %q, follow %t", path, followsLink)
	stat := r.client.Lstat
	if followsLink {
		stat = r.client.Stat
	}
	info, err := stat(r.ctx, path)
	if found, expected := r.tree.resolveNode(path, followsLink); r.checkResult(err, expected) {
		r.checkInfo(path, info, found)
	}
}

func (r *run) listDirectory() {
	path := r.choosePath(90)
	r.recordStep("readdir %q", path)
	entries, err := r.client.ReadDir(r.ctx, path)
	directory, expected := r.tree.resolveNode(path, true)
	expected.addIf(directory != nil && !directory.isDirectory(), syscall.ENOTDIR)
	if r.checkResult(err, expected) {
		r.checkEntries(path, entries, directory)
	}
}

func (r *run) readFile() {
	path := r.choosePath(90)
	r.recordStep("read %q", path)
	contents, err := r.client.ReadFile(r.ctx, path)
	if file, expected := r.tree.resolveFile(path); r.checkResult(err, expected) {
		r.checkBytes(path, file.contents, contents)
	}
}
