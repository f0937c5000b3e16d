package daemon

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
)

const (
	settingsPollInterval    = 250 * time.Millisecond
	settingsWarningInterval = 10 * time.Minute
)

// errSettingsInherited ends a node that runs with unknown settings, so that it starts again.
var errSettingsInherited = errors.New("the node has inherited its settings")

// applyInheritedSettings returns file with a complete [meta] section. Meta.Inherit stays set while that is unknown.
func applyInheritedSettings(ctx context.Context, file *config.File) (*config.File, error) {
	if !file.Meta.Inherit {
		return file, nil
	}
	endpoint, err := file.NewEndpoint()
	if err != nil {
		return nil, err
	}
	defer endpoint.Close()
	complete := *file
	complete.Meta, err = enrollment.InheritSettings(ctx, endpoint, file)
	if errors.Is(err, enrollment.ErrSettingsUnknown) {
		return file, nil
	} else if err != nil {
		return nil, fmt.Errorf("meta.inherit: %w", err)
	}
	return &complete, nil
}

// waitForSettings returns errSettingsInherited once it has saved the inherited settings, or why it cannot.
func (p *process) waitForSettings(ctx context.Context) error {
	var warningTime time.Time
	for ctxtime.Sleep(ctx, settingsPollInterval) {
		switch _, err := enrollment.InheritSettings(ctx, p.endpoint, p.file); {
		case err == nil:
			return errSettingsInherited
		case !errors.Is(err, enrollment.ErrSettingsUnknown):
			return fmt.Errorf("meta.inherit: %w", err)
		case time.Since(warningTime) >= settingsWarningInterval:
			warningTime = time.Now()
			p.logger.Warn("meta.inherit: history does not expire by default; start another metadata node, "+
				"or complete the section and delete this key", "error", err)
		}
	}
	return ctx.Err()
}

// getRetention returns meta.Options.Retention. It is unlimited while the cluster's value is unknown.
func getRetention(settings config.Meta) time.Duration {
	if settings.Inherit && settings.Retention == nil {
		return math.MaxInt64
	}
	return convertOptionalDuration(settings.Retention)
}
