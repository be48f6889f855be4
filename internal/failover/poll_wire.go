package failover

import (
	"time"

	"github.com/galewood-learning/galemeet/api/clusterpb"
	"github.com/galewood-learning/galemeet/internal/lease"
	"github.com/galewood-learning/galemeet/internal/lease/leasewire"
)

// EncodePoll returns the wire form of poll.
func EncodePoll(poll Poll) *clusterpb.PollWitnessesRequest {
	return &clusterpb.PollWitnessesRequest{Incarnation: poll.Incarnation, Report: leasewire.EncodeReport(poll.Report.Report), Holders: poll.Report.Holders}
}

func decodePoll(request *clusterpb.PollWitnessesRequest) Poll {
	return Poll{request.GetIncarnation(), lease.WitnessReport{Report: leasewire.DecodeReport(request.GetReport()), Holders: request.GetHolders()}}
}

func encodeAnswer(answer Answer) *clusterpb.PollWitnessesResponse {
	response := &clusterpb.PollWitnessesResponse{PermitDurationNs: int64(answer.Permit.Duration), IsWitness: answer.IsWitness}
	for _, witness := range answer.Permit.Witnesses {
		response.Witnesses = append(response.Witnesses, &clusterpb.PollWitnessesResponse_Witness{Name: witness.Name, Address: witness.Address})
	}
	if answer.View != nil {
		response.View = leasewire.EncodeView(*answer.View)
	}
	return response
}

// DecodeAnswer returns the answer in response.
func DecodeAnswer(response *clusterpb.PollWitnessesResponse) Answer {
	answer := Answer{Permit: lease.Permit{Duration: time.Duration(response.GetPermitDurationNs())}, IsWitness: response.GetIsWitness()}
	for _, witness := range response.GetWitnesses() {
		answer.Permit.Witnesses = append(answer.Permit.Witnesses, lease.Peer{Name: witness.GetName(), Address: witness.GetAddress()})
	}
	if response.GetView() != nil {
		answer.View = new(leasewire.DecodeView(response.GetView()))
	}
	return answer
}
