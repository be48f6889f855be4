package clusterpb

// IsFirstVersion reports whether the node is a process of the first version, the only one that registers no version.
// A simulated node has no version either, but also no control address.
func (x *Node) IsFirstVersion() bool { return x.GetVersion() == "" && x.GetControlAddress() != "" }
