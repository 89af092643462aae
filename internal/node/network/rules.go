//go:build linux

package network

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// owner tells one agent's links and rules from another's on the same machine. It is the group of its links.
type owner uint32

// firstAgent is the least owner that is an agent. Those below are the doctor's.
const firstAgent owner = 1 << 30

func ownerOf(cgroup string) owner { return owner(crc32.ChecksumIEEE([]byte(cgroup))>>2) | firstAgent }
func trialOwner() owner           { return firstAgent/2 + rand.N(firstAgent/2) }

func (o owner) table() *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: fmt.Sprintf("%s-%x", linkPrefix, uint32(o))}
}

// rules are an agent's table on the node. Equal ones make equal tables.
type rules struct {
	owner
	nodeLimits
	surroundings
	published []publication
	exempt    []netip.AddrPort // Containers may call these, wherever they are.
	held      []slot           // They may begin no flow for now.
}

// publication leads from a port of the node's to a container's of the same number.
type publication struct {
	address netip.AddrPort
	slot    slot
}

// The chains that follow the node's state. They keep no counts, so they can be filled anew at any time.
const (
	publishedChain = "published"
	namesChain     = "names"
	listeningChain = "listening"
	hairpinChain   = "hairpin"
	exemptChain    = "exempt"
	closedChain    = "closed"
	heldChain      = "held"
	podsChain      = "pods"
	routersChain   = "routers"
	guardChain     = "guard"
	refuseChain    = "refuse"

	inputChain = "input"
)

const filter, nat = nftables.ChainTypeFilter, nftables.ChainTypeNAT

// jump leads to one of those.
func jump(name string) words { return words{&expr.Verdict{Kind: expr.VerdictJump, Chain: name}} }

// links returns what matches the packets that come by an agent's own links, and those that leave by them.
func (o owner) links() (fromOwn, toOwn words) {
	return metaIs(expr.MetaKeyIIFGROUP, native(uint32(o))), metaIs(expr.MetaKeyOIFGROUP, native(uint32(o)))
}

// replace adds the whole table to a batch.
func (r *rules) replace(conn *nftables.Conn) error {
	t := replaceTable(conn, r.table())
	r.fill(t)
	r.afterRouting(t)
	return errors.Join(r.beforeRouting(t), r.onRoute(t))
}

func (r *rules) beforeRouting(t table) error {
	fromOwn, _ := r.links()
	admit := t.chain("admit")
	admit.rule(jump(heldChain))
	if err := r.limitFlows(t, admit); err != nil {
		return err
	}
	const confirmed = 1 << 3 // IPS_CONFIRMED
	t.hook("arrive", filter, nftables.ChainHookPrerouting, -150).rule(fromOwn, words{tracked(expr.CtKeySTATUS), masked(native(confirmed)), equals(native(0))}, admit.jump())

	// Chains of NAT see a flow's first packet, in turn, until one translates it. So the second of these judges what no agent has taken for
	// a port or a look-up, and does so before Docker or kube-proxy, at -100, can lead a port of the node's elsewhere.
	translate := t.hook("translate", nat, nftables.ChainHookPrerouting, -110)
	translate.rule(jump(publishedChain))
	translate.rule(fromOwn, jump(namesChain))
	t.hook("translate-own", nat, nftables.ChainHookOutput, -110).rule(jump(publishedChain))
	reach := t.chain("reach")
	reach.rule(jump(exemptChain))
	reach.rule(jump(closedChain))
	for _, p := range forbidden {
		reach.rule(to(p), jump(refuseChain))
	}
	reach.rule(words{&expr.Fib{Register: first, FlagDADDR: true, ResultADDRTYPE: true}, differs(native(unix.RTN_UNICAST))}, jump(refuseChain))
	t.hook("judge", nat, nftables.ChainHookPrerouting, -105).rule(fromOwn, reach.jump())
	return nil
}

func (r *rules) onRoute(t table) error {
	fromOwn, toOwn := r.links()
	input := t.hook(inputChain, filter, nftables.ChainHookInput, 0)
	input.rule(fromOwn, answered, accept)
	input.rule(fromOwn, stray, drop)
	input.rule(fromOwn, jump(exemptChain))
	input.rule(fromOwn, jump(refuseChain))

	inbound := t.chain("inbound")
	inbound.rule(answered, accept)
	inbound.rule(stray, drop)
	inbound.rule(jump(listeningChain))
	inbound.rule(drop)
	t.hook("output", filter, nftables.ChainHookOutput, 0).rule(toOwn, inbound.jump())

	outbound := t.chain("outbound")
	outbound.rule(answered, accept)
	outbound.rule(stray, drop)     // It would leave untranslated.
	outbound.rule(toBatch, accept) // That container's agent judges it.
	outbound.rule(jump(exemptChain))
	outbound.rule(words{meta(expr.MetaKeyL4PROTO), differs([]byte{unix.IPPROTO_TCP}), differs([]byte{unix.IPPROTO_UDP})}, jump(refuseChain))
	outbound.rule(jump(podsChain))
	outbound.rule(jump(routersChain))
	if err := r.limitNeighbours(t, outbound); err != nil {
		return err
	}
	outbound.rule(accept)
	forward := t.hook("forward", filter, nftables.ChainHookForward, 0)
	for _, own := range []words{fromOwn, toOwn} { // A segment must fit each link on its way.
		const optionMSS, valueAt = 2, 2
		forward.rule(own, flagsSet(flagSYN), words{
			&expr.Rt{Register: first, Key: expr.RtTCPMSS}, &expr.Byteorder{SourceRegister: first, DestRegister: first, Op: expr.ByteorderHton, Len: 2, Size: 2},
			&expr.Exthdr{SourceRegister: first, Op: expr.ExthdrOpTcpopt, Type: optionMSS, Offset: valueAt, Len: 2},
		})
	}
	forward.rule(toOwn, inbound.jump())
	forward.rule(fromOwn, outbound.jump())
	forward.rule(toBatch, accept)
	forward.rule(fromBatch, accept)
	for _, f := range families { // A port whose container has gone while no agent ran.
		forward.rule(to(f.containers), drop)
	}
	forward.rule(jump(guardChain))
	return nil
}

func (r *rules) afterRouting(t table) {
	fromOwn, toOwn := r.links()
	leave := t.hook("leave", nat, nftables.ChainHookPostrouting, 90)
	leave.rule(toOwn, fromBatch, jump(hairpinChain))
	leave.rule(toBatch, accept)
	for protocol, sources := range map[byte]portRange{unix.IPPROTO_TCP: r.tcpSources, unix.IPPROTO_UDP: r.udpSources} {
		leave.rule(fromOwn, protocolIs(protocol), words{
			&expr.Immediate{Register: first, Data: port16(sources.first)}, &expr.Immediate{Register: second, Data: port16(sources.last)},
			&expr.Masq{FullyRandom: true, ToPorts: true, RegProtoMin: first, RegProtoMax: second}, // A look-up relies on a random port against forged answers.
		})
	}
}

// fill adds to a batch the chains that follow the node's state.
func (r *rules) fill(t table) {
	c := map[string]chain{}
	for _, name := range []string{refuseChain, publishedChain, namesChain, listeningChain, hairpinChain, exemptChain, closedChain, heldChain, podsChain, routersChain, guardChain} {
		c[name] = t.chain(name)
	}
	refuse := jump(refuseChain)
	c[refuseChain].rule(protocolIs(unix.IPPROTO_TCP), words{&expr.Reject{Type: unix.NFT_REJECT_TCP_RST}})
	c[refuseChain].rule(words{&expr.Reject{Type: unix.NFT_REJECT_ICMPX_UNREACH, Code: unix.NFT_REJECT_ICMPX_PORT_UNREACH}})
	for _, p := range r.published {
		inside := netip.AddrPortFrom(familyOf(p.address.Addr()).address(p.slot), p.address.Port())
		c[publishedChain].rule(toPort(unix.IPPROTO_TCP, p.address), redirect(inside))
		c[listeningChain].rule(to(alone(inside.Addr())), called(unix.IPPROTO_TCP, p.address), accept)
		if p.address != inside { // A trial's call is not translated.
			c[hairpinChain].rule(toPort(unix.IPPROTO_TCP, inside), disguise(p.address.Addr()))
		}
	}
	for _, protocol := range transports {
		for i, server := range r.nameservers {
			c[namesChain].rule(toPort(protocol, standIn(i)), redirect(server))
			c[exemptChain].rule(called(protocol, standIn(i)), accept)
		}
		for _, address := range r.exempt {
			if protocol == unix.IPPROTO_TCP || address.Port() == dnsPort {
				c[exemptChain].rule(called(protocol, address), accept)
			}
		}
	}
	for _, s := range r.held {
		for _, f := range families {
			c[heldChain].rule(from(alone(f.address(s))), drop)
		}
	}
	if r.sparePods {
		for _, link := range r.podless {
			c[podsChain].rule(leavesBy(link), back)
		}
		c[podsChain].rule(refuse)
	}
	for _, router := range r.routers {
		f := familyOf(router)
		c[routersChain].rule(familyIs(f), words{&expr.Rt{Register: first, Key: f.nextHop}, equals(router.AsSlice())}, accept)
	}
	if !r.forwarding.v6 { // Or its calls would get no answer.
		c[closedChain].rule(familyIs(v6), refuse)
	}
	r.forwarding.guard(c[guardChain])
}

// limitFlows bounds how fast batch can fill the table of tracked connections between two of the agent's counts.
func (r *rules) limitFlows(t table, admit chain) error {
	over := func(times int) expr.Any {
		rate := max(1, r.flowTable/4/int(unansweredFor.Seconds()))
		return &expr.Limit{Type: expr.LimitTypePkts, Over: true, Unit: expr.LimitTimeSecond, Rate: uint64(times * rate), Burst: uint32(times * max(1, r.flowTable/16))}
	}
	callers := &nftables.Set{Table: t.Table, Name: "callers", KeyType: nftables.TypeIFIndex, Dynamic: true, HasTimeout: true, Timeout: unansweredFor, Size: 1<<16 - 1}
	if err := t.conn.AddSet(callers, nil); err != nil {
		return err
	}
	admit.rule(words{meta(expr.MetaKeyIIF), &expr.Dynset{SrcRegKey: first, SetName: callers.Name, SetID: callers.ID, Operation: unix.NFT_DYNSET_OP_UPDATE, Exprs: words{over(1)}}}, drop)
	admit.rule(words{over(2)}, drop)
	// A connection that has ended gives back its entry and its port at once, so a task may connect for each record.
	timeouts.Lock()
	defer timeouts.Unlock()
	brief := t.conn.AddObj(&nftables.NamedObj{Table: t.Table, Name: "brief", Type: nftables.ObjTypeCtTimeout, Obj: briefly()}).(*nftables.NamedObj)
	admit.rule(protocolIs(unix.IPPROTO_TCP), words{&expr.Objref{Type: int(brief.Type), Name: brief.Name}})
	return nil
}

// timeouts guards a map of the library's, to which it writes each policy.
var timeouts sync.Mutex

// briefly also keeps a silent connection for as long as Linux does by default, whatever state it is in. A half-closed one may wait hours for its answer.
func briefly() *expr.CtTimeout {
	const days5 = uint32(5 * 24 * time.Hour / time.Second)
	return &expr.CtTimeout{L3Proto: unix.NFPROTO_INET, L4Proto: unix.IPPROTO_TCP, Policy: expr.CtStatePolicyTimeout{
		expr.CtStateTCPTIMEWAIT: 1, expr.CtStateTCPCLOSE: 1,
		expr.CtStateTCPESTABLISHED: days5, expr.CtStateTCPFINWAIT: days5, expr.CtStateTCPCLOSEWAIT: days5,
	}}
}

// limitNeighbours drops a flow to one host too many on the node's own links.
func (r *rules) limitNeighbours(t table, outbound chain) error {
	ethernet := metaIs(expr.MetaKeyOIFTYPE, native(unix.ARPHRD_ETHER)[:2])
	for _, f := range families {
		hosts := &nftables.Set{Table: t.Table, Name: "neighbours-" + f.key.Name, KeyType: f.key, Dynamic: true, HasTimeout: true, Timeout: reachableFor, Size: uint32(max(1, r.neighbours))}
		if err := t.conn.AddSet(hosts, nil); err != nil {
			return err
		}
		outbound.rule(ethernet, familyIs(f), words{
			&expr.Rt{Register: first, Key: f.nextHop}, &expr.Dynset{SrcRegKey: first, SetName: hosts.Name, SetID: hosts.ID, Operation: unix.NFT_DYNSET_OP_UPDATE},
		}, accept)
	}
	outbound.rule(ethernet, drop)
	return nil
}

// firstRelayed returns the first nameserver that is reached by the resolver, or -1.
func (r *rules) firstRelayed() int {
	if r == nil {
		return -1
	}
	return slices.IndexFunc(r.nameservers, func(a netip.AddrPort) bool { return a.Addr().IsLoopback() })
}
