package enrollment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/pelletier/go-toml/v2"

	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const inheritedSettingsSuffix = ".inherited-settings"

var (
	// ErrSettingsUnknown means that each metadata node is unreachable, or has yet to inherit its settings.
	ErrSettingsUnknown   = errors.New("no reachable metadata node has the cluster's [meta] section")
	errSettingsNotServed = errors.New("the reachable metadata nodes run a release that does not report its [meta] " +
		"section; upgrade one of them, or copy that section and delete the key inherit")
)

func serveSettings(server *rpc.Server, settings config.Meta) {
	nodepb.GetMetaSettings.Handle(server,
		func(context.Context, *nodepb.GetMetaSettingsRequest) (*nodepb.GetMetaSettingsResponse, error) {
			encoded, err := toml.Marshal(settings)
			return &nodepb.GetMetaSettingsResponse{MetaSettings: encoded}, err
		})
}

// fetchSettings returns the [meta] section, in TOML, of the first node at addresses that answers with a complete one.
func fetchSettings(ctx context.Context, endpoint *rpc.Endpoint, addresses []string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	type result struct {
		encoded []byte
		err     error
	}
	results := make(chan result, len(addresses))
	for _, address := range addresses {
		go func() {
			response, err := nodepb.GetMetaSettings.Call(ctx, endpoint.Pool, address, &nodepb.GetMetaSettingsRequest{})
			results <- result{response.GetMetaSettings(), err}
		}()
	}
	err := ErrSettingsUnknown
	for range addresses {
		var settings config.Meta
		switch next := <-results; {
		case fserr.Is(next.err, fserr.Invalid):
			err = errSettingsNotServed
		case next.err == nil && toml.Unmarshal(next.encoded, &settings) == nil && !settings.Inherit:
			return next.encoded, nil
		}
	}
	return nil, err
}

// copySettings sets the [meta] section of a joining node. encoded is that of the issuer, and is
// empty if the issuer has only defaults, if it does not report them, or if there was no issuer.
func (m *Member) copySettings(ctx context.Context, encoded []byte) (err error) {
	if len(encoded) == 0 {
		endpoint := rpc.NewEndpoint(m.Identity)
		defer endpoint.Close()
		if encoded, err = fetchSettings(ctx, endpoint, m.Config.MetaAddresses); err != nil {
			m.Config.Meta.Inherit = true
			return ctx.Err()
		}
	}
	return toml.Unmarshal(encoded, &m.Config.Meta)
}

// InheritSettings returns the [meta] section of file, with another node's values for the absent
// keys. It fetches those once, and saves them beside the credentials.
func InheritSettings(ctx context.Context, endpoint *rpc.Endpoint, file *config.File) (settings config.Meta, _ error) {
	path := file.GetStatePath(inheritedSettingsSuffix)
	inherited, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if inherited, err = fetchSettings(ctx, endpoint, listMetaAddresses(endpoint, file)); err == nil {
			err = durablefile.Write(path, inherited, 0o644)
		}
	}
	if err != nil {
		return settings, err
	}
	if err := toml.Unmarshal(inherited, &settings); err != nil {
		return settings, fmt.Errorf("%s: %w", path, err)
	}
	own, err := toml.Marshal(file.Meta)
	if err == nil {
		err = toml.Unmarshal(own, &settings)
	}
	settings.Inherit = false
	return settings, err
}
