package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"

	"sublet.example/sublet/internal/base/textfile"
)

// maxFileSize bounds a settings file, in bytes.
const maxFileSize = 1 << 20

// BeforeResolve is called by kong, and loads the settings file if there is one. It hangs on the root because a
// flag's own hooks don't run when the environment sets the flag.
func (g *Global) BeforeResolve(call *kong.Context) error {
	flags := call.Flags()
	path, _ := call.FlagValue(flagNamed(flags, "config")).(string)
	if path == "" {
		if path = usualFile(call); path == "" {
			return nil
		}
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
		given, err := flagValue(&value, flag)
		if err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, value.Line, err)
		}
		return given, nil
	}))
	return nil
}

// usualFile returns the file that a command's tag "usual-config" names, if it is there. Such a command acts on a
// running program, and must find what that one's settings say.
func usualFile(call *kong.Context) string {
	if command := call.Selected(); command != nil {
		path := command.Tag.Get("usual-config")
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return path
		}
	}
	return ""
}

// readFile returns the file's values by the names of their flags. A key may have underscores for dashes, as a policy's do.
func readFile(path string) (map[string]yaml.Node, error) {
	text, err := textfile.Read(path, maxFileSize)
	if err != nil {
		return nil, err
	}
	var written map[string]yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&written); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", path, textfile.Hint(err, text))
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s holds more than one YAML document", path)
	}
	values := map[string]yaml.Node{}
	for key, value := range written {
		name := strings.ReplaceAll(key, "_", "-")
		if _, twice := values[name]; twice {
			return nil, fmt.Errorf("%s: %q is given twice", path, name)
		}
		values[name] = value
	}
	return values, nil
}

// flagValue spells a YAML value as on the command line, so that one parser checks a setting wherever it came from.
// Only a mapping, and the items of a flag that has no separator, are passed whole, since they need no parsing.
func flagValue(value *yaml.Node, flag *kong.Flag) (any, error) {
	var truth bool
	switch {
	case value.Kind == yaml.AliasNode:
		return flagValue(value.Alias, flag)
	case value.Tag == "!!null":
		return nil, errors.New("the value is missing; leave the key out to keep its default")
	case flag.IsBool() && value.Decode(&truth) == nil: // YAML also has on and off.
		return truth, nil
	case value.Kind == yaml.ScalarNode && isRepeated(flag):
		items, err := splitRepeated(value, flag)
		if err != nil {
			return nil, err
		}
		return repeatedValue(items, flag)
	case value.Kind == yaml.ScalarNode:
		return value.Value, nil
	case value.Kind == yaml.SequenceNode && (flag.Target.Kind() == reflect.Slice || flag.IsMap()):
		var items []string
		if value.Decode(&items) != nil || isRepeated(flag) && len(items) < len(value.Content) { // It drops a null.
			return nil, errors.New("each item must be one line of text, as on the command line")
		}
		if isRepeated(flag) {
			return repeatedValue(items, flag)
		} else if flag.IsMap() {
			return kong.JoinEscaped(items, flag.Tag.MapSep), nil
		}
		return kong.JoinEscaped(items, flag.Tag.Sep), nil
	case value.Kind == yaml.MappingNode && flag.IsMap():
		return mapping(value)
	default:
		return nil, errors.New("the value is of the wrong kind")
	}
}

// mapping reads {zone: a}, and {zone=a}, which to YAML is a key with no value.
func mapping(node *yaml.Node) (map[string]any, error) {
	var written map[string]*string
	if err := node.Decode(&written); err != nil {
		return nil, err
	}
	pairs := map[string]any{}
	for _, text := range slices.Sorted(maps.Keys(written)) {
		key, value, isPair := strings.Cut(text, "=")
		if isPair == (written[text] != nil) || anotherPair.MatchString(value) {
			return nil, fmt.Errorf("%.60q must be KEY: VALUE, with a space after the colon and a comma before the next", text)
		}
		if key, value = strings.TrimSpace(key), strings.TrimSpace(value); !isPair {
			value = *written[text]
		}
		if _, twice := pairs[key]; twice {
			return nil, fmt.Errorf("%.60q is given twice", key)
		}
		pairs[key] = value
	}
	return pairs, nil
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
