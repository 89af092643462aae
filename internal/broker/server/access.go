package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/pki"
	authorityrpc "sublet.example/sublet/proto/sublet/authority/v1/authorityv1connect"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// A broker may make every call, since it passes others' calls on and can write to the ledger anyway.
// A node may make none: it speaks only on its link.
var (
	placers   = []pki.Role{pki.Broker, pki.Scheduler}
	readers   = []pki.Role{pki.Broker, pki.Scheduler, pki.Operator, pki.Viewer}
	insiders  = []pki.Role{pki.Broker, pki.Scheduler, pki.Operator}
	onlookers = []pki.Role{pki.Broker, pki.Operator, pki.Viewer}
	operators = []pki.Role{pki.Broker, pki.Operator}
)

// The most that a request's body may hold, by kind of call.
const (
	smallBody  = 64 << 10
	namesBody  = 2 << 20
	policyBody = 2 * policy.MaxSource
	streamBody = 0 // Each message is bounded instead.
)

// rule says who may make a call. A scheduler is also held to its own pools, by each handler.
type rule struct {
	roles []pki.Role
	body  int64
}

// rules lists every call. One that is not here is refused.
var rules = map[string]rule{
	rpc.SchedulerServiceOpenSessionProcedure:       {placers, smallBody},
	rpc.SchedulerServiceOpenSessionStreamProcedure: {placers, smallBody},
	rpc.SchedulerServiceHeartbeatProcedure:         {placers, smallBody},
	rpc.SchedulerServiceAllocateProcedure:          {placers, apipb.MaxMessage},
	rpc.SchedulerServiceAllocateStreamProcedure:    {placers, streamBody},
	rpc.SchedulerServiceStopProcedure:              {placers, namesBody},
	rpc.SchedulerServiceListGrantsProcedure:        {readers, smallBody},
	rpc.SchedulerServiceGetGrantProcedure:          {readers, smallBody},
	rpc.SchedulerServiceWatchGrantsProcedure:       {readers, smallBody},
	rpc.SchedulerServiceReadEndsProcedure:          {readers, smallBody},
	rpc.SchedulerServiceFollowEndsProcedure:        {readers, smallBody},
	rpc.SchedulerServiceGetContainerProcedure:      {readers, smallBody},
	rpc.SchedulerServiceListContainersProcedure:    {readers, smallBody},
	rpc.SchedulerServiceReadLogsProcedure:          {insiders, smallBody},
	rpc.SchedulerServiceDeleteCheckpointsProcedure: {placers, smallBody},
	rpc.ExecServiceExecProcedure:                   {insiders, inputBody},
	rpc.InputServiceWriteInputProcedure:            {placers, inputBody},

	rpc.OperatorServiceGetStatusProcedure:        {onlookers, smallBody},
	rpc.OperatorServiceGetTeamsProcedure:         {readers, smallBody},
	rpc.OperatorServiceListNodesProcedure:        {onlookers, smallBody},
	rpc.OperatorServiceListMissingNodesProcedure: {onlookers, smallBody},
	rpc.OperatorServiceGetNodeProcedure:          {onlookers, smallBody},
	rpc.OperatorServiceListLiveUsageProcedure:    {readers, smallBody},
	rpc.OperatorServiceGetHeatMapProcedure:       {onlookers, smallBody},
	rpc.OperatorServiceListServicesProcedure:     {onlookers, smallBody},
	rpc.OperatorServiceGetServiceProcedure:       {onlookers, smallBody},
	rpc.OperatorServiceListSurgeRecordsProcedure: {onlookers, smallBody},
	rpc.OperatorServiceGetPolicyProcedure:        {onlookers, smallBody},
	rpc.OperatorServiceListPoliciesProcedure:     {onlookers, smallBody},
	rpc.OperatorServiceListClosuresProcedure:     {onlookers, smallBody},
	rpc.OperatorServicePreviewPolicyProcedure:    {onlookers, policyBody},
	rpc.OperatorServiceListRevokedProcedure:      {readers, smallBody},
	rpc.OperatorServiceSetPolicyProcedure:        {operators, policyBody},
	rpc.OperatorServiceRollBackPolicyProcedure:   {operators, smallBody},
	rpc.OperatorServiceCordonProcedure:           {operators, namesBody},
	rpc.OperatorServiceDrainProcedure:            {operators, namesBody},
	rpc.OperatorServiceUncordonProcedure:         {operators, namesBody},
	rpc.OperatorServiceSetStopProcedure:          {operators, smallBody},
	rpc.OperatorServicePauseServiceProcedure:     {operators, smallBody},
	rpc.OperatorServiceResumeServiceProcedure:    {operators, smallBody},
	rpc.OperatorServiceRevokeProcedure:           {operators, namesBody},

	authorityrpc.RegistryServiceSyncProcedure: {[]pki.Role{pki.Authority}, registryBody},
}

// callTimeout bounds the reading of a request and the writing of its reply. Feeds extend it as they go.
const callTimeout = maxEndsWait + 30*time.Second

// caller is who makes a call.
type caller struct {
	pki.Identity
	local   bool     // Another broker passed the call on.
	charged pki.Role // The first caller's role, whose allowances it draws on.
	whose   string   // The first caller, if it is a scheduler.
	path    string
	charge  *charge
	reply   *http.ResponseController
}

type callerKey struct{}

func callerOf(ctx context.Context) caller {
	c, _ := ctx.Value(callerKey{}).(caller)
	return c
}

// withConnCaller reads a connection's certificate once. Revoking it closes the connection.
func withConnCaller(ctx context.Context, c net.Conn) context.Context {
	secured, ok := c.(*tls.Conn)
	if !ok {
		return ctx
	}
	id, err := pki.Peer(new(secured.ConnectionState()))
	if err != nil {
		return ctx // A caller with no role may do nothing.
	}
	who := caller{Identity: id, charged: id.Role}
	if id.Role == pki.Scheduler {
		who.whose = fmt.Sprintf("%v with the pools %v", id, id.Pools)
	}
	return context.WithValue(ctx, callerKey{}, who)
}

// guard checks a call's role and allowance before any of its body is read.
func (s *server) guard(next http.Handler) http.Handler {
	errs := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who := callerOf(r.Context())
		if role := pki.Role(r.Header.Get(localHeader)); who.Role == pki.Broker && slices.Contains(readers, role) {
			who.local, who.charged, who.whose = true, role, r.Header.Get(payerHeader)
		}
		rule, isCall := rules[r.URL.Path]
		if !isCall {
			rule.roles, rule.body = onlookers, smallBody // A page.
		}
		paid, err := s.admitCall(who, rule, r)
		if err != nil {
			_ = errs.Write(w, r, err)
			return
		}
		who.path, who.charge = r.URL.Path, &charge{paid}
		defer who.charge.release()
		who.reply = http.NewResponseController(w)
		if rule.body != streamBody {
			r.Body = http.MaxBytesReader(w, r.Body, rule.body)
			_ = who.reply.SetWriteDeadline(time.Now().Add(callTimeout))
		}
		r = r.WithContext(context.WithValue(r.Context(), callerKey{}, who))
		if isCall {
			next.ServeHTTP(w, r)
		} else {
			s.opts.Pages.ServeHTTP(w, r)
		}
	})
}

// admitCall takes one call of an allowance, unless it returns an error.
func (s *server) admitCall(who caller, rule rule, r *http.Request) (_ *allowance, err error) {
	switch {
	case !slices.Contains(rule.roles, who.Role):
		err = connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%v may not make this call", who.Identity))
	case !s.isInformed() && r.URL.Path != rpc.OperatorServiceGetStatusProcedure:
		err = apiError(broker.ErrUnavailable) // The certificate may be revoked, and this broker not know.
	default:
		return s.take(payerOf(who, r), who)
	}
	s.metrics.turnedAway.WithLabelValues(connect.CodeOf(err).String()).Inc()
	return nil, err
}

// checkPool accepts a pool that the caller may use or see.
func checkPool(ctx context.Context, pool string) error {
	if err := apipb.CheckName("pool", pool); err != nil {
		return err
	}
	if !maySee(ctx, pool) {
		return connect.NewError(connect.CodePermissionDenied, errors.New("pool: the certificate does not name "+pool))
	}
	return nil
}

func maySee(ctx context.Context, pool string) bool {
	who := callerOf(ctx)
	return slices.Contains(onlookers, who.Role) || who.HasPool(pool)
}
