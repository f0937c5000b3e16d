package fuse

// kernelCache implements openfile.PageCache. The only error of a notification is that
// the kernel has already evicted the node.
type kernelCache struct{ fs *fileSystem }

func (c kernelCache) InvalidateAttributes(viewID uint64) {
	c.InvalidatePages(viewID, -1, 0)
}

func (c kernelCache) InvalidatePages(viewID uint64, offset, length int64) {
	c.fs.kernel.InodeNotify(viewID, offset, length)
}

func (c kernelCache) StorePages(viewID uint64, offset int64, data []byte) {
	c.fs.kernel.InodeNotifyStoreCache(viewID, offset, data)
}

func (c kernelCache) CanMapDirectIO() bool {
	return c.fs.canMapDirectIO
}

func (fs *fileSystem) invalidateAttributes(n *node) {
	kernelCache{fs}.InvalidateAttributes(uint64(n.id))
}
