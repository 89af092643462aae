//go:build linux

package daemon

import "k8s.io/client-go/tools/clientcmd"

// kubeconfigFiles returns a kubeconfig, and the keys and tokens that it names. Some may be empty.
func kubeconfigFiles(path string) []string {
	files := []string{path}
	if config, err := clientcmd.LoadFromFile(path); err == nil && clientcmd.ResolveLocalPaths(config) == nil { // Its user reports a failure.
		for _, user := range config.AuthInfos {
			files = append(files, user.ClientKey, user.TokenFile)
		}
	}
	return files
}
