package clusternet

import "google.golang.org/grpc"

// flowWindowBytes is fixed, which spares the ping that gRPC otherwise sends to size its window.
const flowWindowBytes = 4 << 20

// ListServerTuningOptions returns the performance settings of every gRPC server of a cluster.
func ListServerTuningOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.StaticStreamWindowSize(flowWindowBytes), grpc.StaticConnWindowSize(flowWindowBytes)}
}

// ListDialTuningOptions returns the performance settings of every gRPC client of a cluster.
func ListDialTuningOptions() []grpc.DialOption {
	return []grpc.DialOption{grpc.WithStaticStreamWindowSize(flowWindowBytes), grpc.WithStaticConnWindowSize(flowWindowBytes)}
}
