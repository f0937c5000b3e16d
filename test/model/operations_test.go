package model

import (
	"io/fs"
	"path"
	"syscall"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// Few names make collisions frequent. One is not UTF-8.
var entryNames = []string{"a", "b", "c", "d", "e", "f", "g h", "\xff"}

var operations = []struct {
	weight  int
	perform func(*modelRun)
}{
	{10, (*modelRun).makeDirectory},
	{8, (*modelRun).writeFile},
	{2, (*modelRun).makeSymlink},
	{4, (*modelRun).makeHardLink},
	{16, (*modelRun).renamePath},
	{7, (*modelRun).removePath},
	{3, (*modelRun).changeMode},
	{2, (*modelRun).truncatePath},
	{12, (*modelRun).statPath},
	{5, (*modelRun).listDirectory},
	{5, (*modelRun).readFile},
	{6, (*modelRun).openHandle},
	{10, (*modelRun).changeHandle},
	{5, (*modelRun).readHandle},
	{3, (*modelRun).syncHandle},
	{3, (*modelRun).closeHandle},
}

func (r *modelRun) runRandomOperation() {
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

func chooseElement[Element any](r *modelRun, elements []Element) Element {
	return elements[r.random.IntN(len(elements))]
}

func (r *modelRun) isChosen(percent int) bool {
	return r.random.IntN(100) < percent
}

// choosePath returns a path below the run's root. Its last component is chosen
// among the existing entries with the given probability. Some paths lead through
// symbolic links, files or absent names.
func (r *modelRun) choosePath(existingPercent int) string {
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
func (r *modelRun) chooseSize() int {
	switch choice := r.random.IntN(100); {
	case choice < 60:
		return 1 + r.random.IntN(300)
	case choice < 97:
		return 1 + r.random.IntN(200<<10)
	default:
		return block.MaxSize - 2 + r.random.IntN(5)
	}
}

func (r *modelRun) generateBytes() []byte {
	data := make([]byte, r.chooseSize())
	_, _ = r.bytes.Read(data) // ChaCha8 never fails.
	for index, value := range data {
		data[index] = max(value, 1) // The model takes a zero for a hole.
	}
	return data
}

func (r *modelRun) choosePermissions() fs.FileMode {
	return fs.FileMode(r.random.IntN(0o1000))
}

func (r *modelRun) makeDirectory() {
	path, permissions := r.choosePath(5), r.choosePermissions()
	r.recordStep("mkdir %q", path)
	r.checkResult(r.client.Mkdir(r.ctx, path, permissions), r.tree.addNode(path, newDirectory(permissions)))
}

func (r *modelRun) writeFile() {
	path, data, permissions := r.choosePath(30), r.generateBytes(), r.choosePermissions()
	r.recordStep("write %d bytes to %q", len(data), path)
	file, _, expected := r.tree.createFile(path, permissions, false)
	if r.checkResult(r.client.WriteFile(r.ctx, path, data, permissions), expected) {
		h := &handle{owner: r.client, node: file}
		h.moveToNewestVersion()
		h.truncateContents(0, len(r.steps))
		h.writeContents(data, 0, len(r.steps))
		r.saveContents(h)
	}
}

func (r *modelRun) makeSymlink() {
	path, target := r.choosePath(5), r.choosePath(90)
	if r.isChosen(50) {
		target = chooseElement(r, entryNames)
	}
	r.recordStep("symlink %q -> %q", path, target)
	r.checkResult(r.client.Symlink(r.ctx, target, path), r.tree.addNode(path, &node{
		mode: fs.ModeSymlink | 0o777, target: target,
	}))
}

func (r *modelRun) makeHardLink() {
	oldPath, newPath := r.choosePath(95), r.choosePath(5)
	r.recordStep("link %q %q", oldPath, newPath)
	r.checkResult(r.client.Link(r.ctx, oldPath, newPath), r.tree.linkNode(oldPath, newPath))
}

func (r *modelRun) renamePath() {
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
func (r *modelRun) getParentShard(entryPath string) uint32 {
	if _, failure := r.tree.resolveEntry(entryPath, false); failure != nil {
		return 0
	}
	layout, err := r.client.Inspect(r.ctx, path.Dir(entryPath)+"/")
	require.NoError(r, err)
	return layout.Shard
}

func (r *modelRun) removePath() {
	path, isRecursive := r.choosePath(90), r.isChosen(5)
	r.recordStep("remove %q, recursive %t", path, isRecursive)
	remove := r.client.Remove
	if isRecursive {
		remove = r.client.RemoveAll
	}
	r.checkResult(remove(r.ctx, path), r.tree.removeEntry(path, isRecursive))
}

func (r *modelRun) changeMode() {
	path, permissions := r.choosePath(90), r.choosePermissions()
	r.recordStep("chmod %q %s", path, permissions)
	changed, expected := r.tree.resolveNode(path, true)
	if r.checkResult(r.client.Chmod(r.ctx, path, permissions), expected) {
		changed.mode = changed.mode.Type() | permissions
	}
}

func (r *modelRun) truncatePath() {
	path, size := r.choosePath(90), r.chooseSize()-1
	r.recordStep("truncate %q to %d", path, size)
	file, expected := r.tree.resolveFile(path)
	if r.checkResult(r.client.Truncate(r.ctx, path, int64(size)), expected) {
		file.addSave(save{
			edits: edits{truncations: []edit{{start: size, sequence: len(r.steps)}}}, owner: r.client,
			isFill: size >= len(file.contents),
		}, resizeBytes(file.contents, size))
	}
}

func (r *modelRun) statPath() {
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

func (r *modelRun) listDirectory() {
	path := r.choosePath(90)
	r.recordStep("readdir %q", path)
	entries, err := r.client.ReadDir(r.ctx, path)
	directory, expected := r.tree.resolveNode(path, true)
	expected.addIf(directory != nil && !directory.isDirectory(), syscall.ENOTDIR)
	if r.checkResult(err, expected) {
		r.checkEntries(path, entries, directory)
	}
}

func (r *modelRun) readFile() {
	path := r.choosePath(90)
	r.recordStep("read %q", path)
	contents, err := r.client.ReadFile(r.ctx, path)
	if file, expected := r.tree.resolveFile(path); r.checkResult(err, expected) {
		r.checkBytes(path, file.contents, contents)
	}
}
