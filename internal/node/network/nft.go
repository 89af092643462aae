//go:build linux

package network

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// This file has the words of which rules are made.

// words are a rule, or a part of one.
type words = []expr.Any

const first, second = 1, 2 // Registers.

func native(n uint32) []byte { return binary.NativeEndian.AppendUint32(nil, n) }
func port16(n uint16) []byte { return binary.BigEndian.AppendUint16(nil, n) }

func equals(value []byte) expr.Any { return &expr.Cmp{Register: first, Data: value} }
func differs(value []byte) expr.Any {
	return &expr.Cmp{Op: expr.CmpOpNeq, Register: first, Data: value}
}
func meta(key expr.MetaKey) expr.Any  { return &expr.Meta{Key: key, Register: first} }
func tracked(key expr.CtKey) expr.Any { return &expr.Ct{Key: key, Register: first} }

func masked(mask []byte) expr.Any {
	return &expr.Bitwise{SourceRegister: first, DestRegister: first, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))}
}

func field(header expr.PayloadBase, at uint32, size int) expr.Any {
	return &expr.Payload{DestRegister: first, Base: header, Offset: at, Len: uint32(size)}
}

func metaIs(key expr.MetaKey, value []byte) words { return words{meta(key), equals(value)} }
func protocolIs(number byte) words                { return metaIs(expr.MetaKeyL4PROTO, []byte{number}) }
func familyIs(f *family) words                    { return metaIs(expr.MetaKeyNFPROTO, []byte{f.number}) }
func cameBy(link int) words                       { return metaIs(expr.MetaKeyIIF, native(uint32(link))) }
func leavesBy(link int) words                     { return metaIs(expr.MetaKeyOIF, native(uint32(link))) }

func stateIn(states uint32) words {
	return words{tracked(expr.CtKeySTATE), masked(native(states)), differs(native(0))}
}

func alone(address netip.Addr) netip.Prefix { return netip.PrefixFrom(address, address.BitLen()) }

func addressIn(at uint32, p netip.Prefix) words {
	start := p.Addr().AsSlice()
	return words{field(expr.PayloadBaseNetworkHeader, at, len(start)), masked(net.CIDRMask(p.Bits(), 8*len(start))), equals(start)}
}

func from(p netip.Prefix) words {
	f := familyOf(p.Addr())
	return slices.Concat(familyIs(f), addressIn(f.sourceAt, p))
}

func to(p netip.Prefix) words {
	f := familyOf(p.Addr())
	return slices.Concat(familyIs(f), addressIn(f.destinationAt, p))
}

func toPort(protocol byte, address netip.AddrPort) words {
	const portAt = 2
	return slices.Concat(to(alone(address.Addr())), protocolIs(protocol), words{field(expr.PayloadBaseTransportHeader, portAt, 2), equals(port16(address.Port()))})
}

// called matches a flow by the destination that its caller named, before any translation.
func called(protocol byte, address netip.AddrPort) words {
	key := expr.CtKeyDSTIP6
	if address.Addr().Is4() {
		key = expr.CtKeyDSTIP
	}
	return slices.Concat(familyIs(familyOf(address.Addr())), protocolIs(protocol),
		words{tracked(key), equals(address.Addr().AsSlice()), tracked(expr.CtKeyPROTODST), equals(port16(address.Port()))})
}

const flagSYN, flagRST, flagACK = 0x02, 0x04, 0x10

func flagsSet(flags byte) words {
	const flagsAt = 13
	return append(protocolIs(unix.IPPROTO_TCP), field(expr.PayloadBaseTransportHeader, flagsAt, 1), masked([]byte{flags}), equals([]byte{flags}))
}

func redirect(target netip.AddrPort) words {
	return words{
		&expr.Immediate{Register: first, Data: target.Addr().AsSlice()}, &expr.Immediate{Register: second, Data: port16(target.Port())},
		&expr.NAT{Type: expr.NATTypeDestNAT, Family: uint32(familyOf(target.Addr()).number), RegAddrMin: first, RegProtoMin: second, Specified: true},
	}
}

func disguise(source netip.Addr) words {
	return words{
		&expr.Immediate{Register: first, Data: source.AsSlice()},
		&expr.NAT{Type: expr.NATTypeSourceNAT, Family: uint32(familyOf(source).number), RegAddrMin: first},
	}
}

var (
	accept = words{&expr.Verdict{Kind: expr.VerdictAccept}}
	drop   = words{&expr.Verdict{Kind: expr.VerdictDrop}}
	back   = words{&expr.Verdict{Kind: expr.VerdictReturn}}

	answered = stateIn(expr.CtStateBitESTABLISHED | expr.CtStateBitRELATED)
	stray    = stateIn(expr.CtStateBitINVALID | expr.CtStateBitUNTRACKED)

	// These match the links of every agent on the machine.
	fromBatch = metaIs(expr.MetaKeyIIFNAME, []byte(linkPrefix))
	toBatch   = metaIs(expr.MetaKeyOIFNAME, []byte(linkPrefix))

	transports = []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP}
)

// chain is one that a batch of changes is filling.
type chain struct {
	conn *nftables.Conn
	*nftables.Chain
}

func (c chain) rule(parts ...words) {
	c.conn.AddRule(&nftables.Rule{Table: c.Table, Chain: c.Chain, Exprs: slices.Concat(parts...)})
}

func (c chain) jump() words { return jump(c.Name) }

// table is one that a batch of changes is filling.
type table struct {
	conn *nftables.Conn
	*nftables.Table
}

// deleteTable also succeeds if there is none.
func deleteTable(conn *nftables.Conn, t *nftables.Table) { conn.DelTable(conn.AddTable(t)) }

// replaceTable empties a table. The kernel applies a whole batch at once, so no packet finds it empty.
func replaceTable(conn *nftables.Conn, t *nftables.Table) table {
	deleteTable(conn, t)
	return table{conn, conn.AddTable(t)}
}

// chain makes one, or empties it.
func (t table) chain(name string) chain {
	c := t.conn.AddChain(&nftables.Chain{Table: t.Table, Name: name})
	t.conn.FlushChain(c)
	return chain{t.conn, c}
}

func (t table) hook(name string, kind nftables.ChainType, hook *nftables.ChainHook, priority nftables.ChainPriority) chain {
	return chain{t.conn, t.conn.AddChain(&nftables.Chain{Table: t.Table, Name: name, Type: kind, Hooknum: hook, Priority: &priority})}
}
