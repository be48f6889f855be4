package volatiledisk

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// mountFileSystem serves root at directory. No child process inherits the /dev/fuse descriptor: the kernel aborts
// the requests of a killed server only when the last copy is closed, so such a child would block in the mount for ever.
func mountFileSystem(directory string, root fs.InodeEmbedder) (*fuse.Server, error) {
	// With passthrough, the kernel would write to the backing files itself.
	options := fuse.MountOptions{DisabledCapabilities: fuse.CAP_PASSTHROUGH}
	fileSystem := fs.NewNodeFS(root, &fs.Options{MountOptions: options})
	server, directErr := mountDirectly(fileSystem, directory, options)
	if directErr != nil {
		// go-fuse sets FD_CLOEXEC on a descriptor from fusermount3.
		var err error
		if server, err = fuse.NewServer(fileSystem, directory, &options); err != nil {
			return nil, errors.Join(directErr, err)
		}
	}
	go server.Serve()
	return server, server.WaitMount()
}

// mountDirectly uses mount(2), for which go-fuse opens /dev/fuse without O_CLOEXEC and does not export the descriptor.
func mountDirectly(fileSystem fuse.RawFileSystem, directory string, options fuse.MountOptions) (*fuse.Server, error) {
	// No goroutine may start a process until FD_CLOEXEC is set.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	options.DirectMountStrict = true
	server, err := fuse.NewServer(fileSystem, directory, &options)
	paths, _ := filepath.Glob("/proc/self/fd/*") // The pattern is valid.
	for _, path := range paths {
		if target, _ := os.Readlink(path); target == "/dev/fuse" {
			descriptor, _ := strconv.Atoi(filepath.Base(path))
			syscall.CloseOnExec(descriptor)
		}
	}
	return server, err
}
