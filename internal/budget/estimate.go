package budget

// EstimateKbps approximates Budget.ConvertToKbps for a caller that knows only a forwarder's capacity and
// Reserve.BaseShare. It assumes that CPU and egress both limit that capacity, so it errs on the high side
// unless more than uncreditedIdleShare of the cost is idle.
func EstimateKbps(cost Cost, baseShare float64) int64 {
	baseKbps := max(float64(cost.Base.Kbps)/baseEgressShare, float64(ConvertCPUToKbps(cost.Base.CPUTime))*(1+surgeSlack*uncreditedIdleShare)*cpuShare/baseCPUShare)
	return max(cost.Full.Kbps, int64(float64(ConvertCPUToKbps(cost.Full.CPUTime))*computeFailoverSlowdown(baseShare)/(1-baseShare)), int64(baseKbps/(1-max(baseShare, minBaseReserve))))
}
