//go:build linux

package preload

import "debug/elf"

const (
	machine          = elf.EM_X86_64
	relocateBySymbol = uint32(elf.R_X86_64_GLOB_DAT)
	relocateByBase   = uint32(elf.R_X86_64_RELATIVE)
)
