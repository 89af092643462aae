package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// maxFileSize bounds a settings file, in bytes.
const maxFileSize = 1 << 20

// BeforeResolve is called by kong, and loads the settings file if there is one. It hangs on the root because a
// flag's own hooks don't run when the environment sets the flag.
func (g *Global) BeforeResolve(call *kong.Context) error {
	flags := call.Flags()
	path, _ := call.FlagValue(flagNamed(flags, "config")).(string)
	if path == "" {
		return nil
	}
	values, err := readFile(path)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if flag := flagNamed(flags, key); flag == nil || !isSetting(flag) {
			return fmt.Errorf("%s:%d: %q is not a setting of `%s`", path, values[key].Line, key, call.Command())
		}
	}
	call.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		value, ok := values[flag.Name]
		if !ok || inEnvironment(flag) {
			return nil, nil //nolint:nilnil // It is how a resolver says "not set".
		}
		text, err := flagText(&value, flag)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, value.Line, err)
		}
		return text, nil
	}))
	return nil
}

func readFile(path string) (map[string]yaml.Node, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileSize {
		return nil, fmt.Errorf("%s is over %d bytes", path, maxFileSize)
	}
	var values map[string]yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&values); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s holds more than one YAML document", path)
	}
	return values, nil
}

// flagText spells a YAML value as on the command line, so that one parser checks a setting wherever it came from.
func flagText(value *yaml.Node, flag *kong.Flag) (string, error) {
	switch {
	case value.Kind == yaml.ScalarNode && value.Tag != "!!null":
		return value.Value, nil
	case value.Kind == yaml.SequenceNode && flag.Target.Kind() == reflect.Slice:
		var items []string
		err := value.Decode(&items)
		return join(items, flag.Tag.Sep, err)
	case value.Kind == yaml.MappingNode && flag.IsMap():
		var pairs map[string]string
		err := value.Decode(&pairs)
		var items []string
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			items = append(items, key+"="+pairs[key])
		}
		return join(items, flag.Tag.MapSep, err)
	default:
		return "", errors.New("the value is missing, or of the wrong kind")
	}
}

func join(items []string, separator rune, err error) (string, error) {
	switch {
	case err != nil:
		return "", err
	case separator > 0:
		return kong.JoinEscaped(items, separator), nil
	case len(items) > 1:
		return "", errors.New("a file can give only one value; repeat the flag for more")
	default:
		return strings.Join(items, ""), nil
	}
}

func flagNamed(flags []*kong.Flag, name string) *kong.Flag {
	if i := slices.IndexFunc(flags, func(f *kong.Flag) bool { return f.Name == name }); i >= 0 {
		return flags[i]
	}
	return nil
}

// isSetting leaves out the flags that are about settings themselves.
func isSetting(flag *kong.Flag) bool {
	return !slices.Contains([]string{"help", "config", "print-settings"}, flag.Name)
}

func inEnvironment(flag *kong.Flag) bool {
	return slices.ContainsFunc(flag.Envs, func(name string) bool {
		_, set := os.LookupEnv(name)
		return set
	})
}
