package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// groupOverheadOperationCount covers barrierReads and the write of BarrierKey.
const groupOverheadOperationCount = 3

// barrierReads are the operations whose responses recordBarrier takes.
var barrierReads = []clientv3.Op{clientv3.OpGet(GenerationKey), clientv3.OpGet(BarrierKey)}

// sendGroup commits group at one revision. It first tries to replace guards by one comparison
// of the barrier (journal/store-group-commit.md). A failed comparison writes nothing.
func (c *shardCommitter) sendGroup(ctx context.Context, group []*submission) ([]Result, error) {
	barrierVersion := c.barrierVersion.Load()
	shardCount := slices.MinFunc(group, func(a, b *submission) int { return a.shardCount - b.shardCount }).shardCount
	if slices.ContainsFunc(group, func(member *submission) bool { return member.isVerifiedSince(barrierVersion) }) {
		response, err := c.sendTransaction(ctx, shardCount, GuardVersion(BarrierKey, barrierVersion), listOperations(group, barrierVersion), barrierReads)
		if err != nil {
			return nil, err
		}
		if response.Succeeded {
			version := NewVersion(GetGeneration(barrierVersion), response.Header.Revision)
			if raisesBarrier(group) {
				c.barrierVersion.Store(version)
			}
			return splitResponses(group, barrierVersion, version, response.Responses), nil
		}
		if _, err := c.recordBarrier(response.Responses); err != nil {
			return nil, err
		}
	}
	response, err := c.sendTransaction(ctx, shardCount, nil, append(listOperations(group, 0), barrierReads...), nil)
	if err != nil {
		return nil, err
	}
	generation, err := c.recordBarrier(response.Responses[len(response.Responses)-len(barrierReads):])
	if err != nil {
		return nil, err
	}
	return splitResponses(group, 0, NewVersion(generation, response.Header.Revision), response.Responses), nil
}

// errShardAdded means that a group wrote nothing, because it was routed by an outdated shard count.
var errShardAdded = errors.New("a shard was added")

func (c *shardCommitter) sendTransaction(ctx context.Context, shardCount int, guards []clientv3.Cmp, operations, failureOperations []clientv3.Op) (response *clientv3.TxnResponse, err error) {
	guards, failureOperations = append(guards, GuardShardCount(shardCount)...), append(slices.Clip(failureOperations), shardRecordReads...)
	err = c.client.Attempt(ctx, func(ctx context.Context, member *clientv3.Client) (err error) {
		response, err = member.Txn(ctx).If(guards...).Then(operations...).Else(failureOperations...).Commit()
		return err
	})
	if err == nil && !response.Succeeded {
		if records, err := parseEntries(response.Responses[len(failureOperations)-len(shardRecordReads):]); err != nil || len(records) > shardCount {
			return nil, cmp.Or(err, c.router.shards.AddRecords(records), errShardAdded)
		}
	}
	return response, err
}

// recordBarrier stores the barrier's version from the responses to barrierReads, and returns the generation.
func (c *shardCommitter) recordBarrier(responses []*etcdserverpb.ResponseOp) (uint64, error) {
	generation, err := parseGeneration(responses[0].GetResponseRange().Kvs)
	if err != nil {
		return 0, err
	}
	var revision int64
	if pairs := responses[1].GetResponseRange().Kvs; len(pairs) > 0 {
		revision = pairs[0].ModRevision
	}
	c.barrierVersion.Store(NewVersion(generation, revision))
	return generation, nil
}

// isVerifiedSince reports whether the guards hold as long as the barrier has barrierVersion. Zero matches no transaction.
func (t *Transaction) isVerifiedSince(barrierVersion uint64) bool {
	return barrierVersion != 0 && t.VerifiedVersion >= barrierVersion && GetGeneration(t.VerifiedVersion) == GetGeneration(barrierVersion)
}

func raisesBarrier(group []*submission) bool {
	return slices.ContainsFunc(group, func(member *submission) bool { return member.RaisesBarrier })
}

// listOperations omits the guards that barrierVersion implies. Every other transaction becomes a nested one.
func listOperations(group []*submission, barrierVersion uint64) []clientv3.Op {
	operations := make([]clientv3.Op, 0, 2*len(group)+groupOverheadOperationCount)
	for _, member := range group {
		if member.isVerifiedSince(barrierVersion) {
			operations = append(operations, member.Operations...)
		} else {
			operations = append(operations, clientv3.OpTxn(member.Guards, member.Operations, member.FailureOperations))
		}
	}
	if raisesBarrier(group) {
		operations = append(operations, clientv3.OpPut(BarrierKey, ""))
	}
	return operations
}

// splitResponses returns the results of a group that committed at version, from the responses to listOperations.
func splitResponses(group []*submission, barrierVersion, version uint64, responses []*etcdserverpb.ResponseOp) []Result {
	results := make([]Result, len(group))
	for index, member := range group {
		if count := len(member.Operations); member.isVerifiedSince(barrierVersion) {
			results[index], responses = Result{IsApplied: true, Version: version, Responses: responses[:count]}, responses[count:]
		} else {
			nested := responses[0].GetResponseTxn()
			results[index], responses = Result{IsApplied: nested.Succeeded, Version: version, Responses: nested.Responses}, responses[1:]
		}
	}
	return results
}
