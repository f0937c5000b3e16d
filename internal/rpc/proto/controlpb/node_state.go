package controlpb

// GetWeightVersion returns the map version of the last change to the weight of the node.
func (x *StorageNode) GetWeightVersion() uint64 {
	if len(x.Weights) == 0 {
		return 0
	}
	return x.Weights[len(x.Weights)-1].Version
}

// HasWeight reports whether the node takes new blocks.
func (x *StorageNode) HasWeight() bool {
	return len(x.Weights) > 0 && x.Weights[len(x.Weights)-1].Weight > 0
}

// IsExpected reports whether the cluster waits for the reports of a node.
func (x *StorageNode) IsExpected() bool {
	return x.State != NodeState_NODE_STATE_REMOVED && !x.Out
}

// IsRemoved reports whether an administrator has removed the node.
func (x *StorageNode) IsRemoved() bool { return x.GetState() == NodeState_NODE_STATE_REMOVED }

// IsRemoved reports whether an administrator has removed the node.
func (x *MetadataNode) IsRemoved() bool { return x.GetState() == NodeState_NODE_STATE_REMOVED }
