package target

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/durablefile"
)

const (
	descriptorKey = "vulcan-mirror.json"
	// descriptorCopyKey has the same bytes, because no object can be read without the salt.
	descriptorCopyKey = "vulcan-mirror.copy.json"
	targetFormat      = 1
	keyFilePrefix     = "vulcan-mirror-key-1:"
)

var errKeyMismatch = errors.New("is not its key, or its file " + descriptorKey + " is damaged")

// descriptor is the only object that is not encrypted.
type descriptor struct {
	Format int    `json:"format"`
	Salt   []byte `json:"salt"`
	// KeyCheck is an encrypted empty object, which tells a wrong key from a damaged block.
	KeyCheck []byte `json:"key_check"`
}

// loadKeys uses the first intact descriptor. If options.CanInitialize is set, it restores the other one.
func (t *Target) loadKeys(ctx context.Context, options Options) error {
	encoded, err := t.backend.getObject(ctx, descriptorKey)
	encodedCopy, copyErr := t.backend.getObject(ctx, descriptorCopyKey)
	if errors.Is(err, fs.ErrNotExist) && errors.Is(copyErr, fs.ErrNotExist) {
		if err := t.initializeTarget(ctx, options); err != nil {
			return err
		}
		encoded, err = t.backend.getObject(ctx, descriptorKey)
	} else if errors.Is(err, fs.ErrNotExist) && copyErr != nil {
		return copyErr
	}
	isAbsent, otherKey := errors.Is(err, fs.ErrNotExist), descriptorCopyKey
	if t.intactDescriptorKey = descriptorKey; err == nil {
		err = t.decodeDescriptor(encoded, options)
	}
	isMismatch := errors.Is(err, errKeyMismatch) // It may be the only descriptor of another key, so it stays.
	if copyErr == nil && (isAbsent || isMismatch || errors.Is(err, ErrDamaged)) {
		t.intactDescriptorKey, otherKey, encoded, encodedCopy = descriptorCopyKey, descriptorKey, encodedCopy, encoded
		err = t.decodeDescriptor(encoded, options)
	}
	if err != nil || !options.CanInitialize || isMismatch || bytes.Equal(encoded, encodedCopy) {
		return err
	}
	return t.backend.putObject(ctx, otherKey, encoded, false)
}

func (t *Target) decodeDescriptor(encoded []byte, options Options) error {
	var stored descriptor
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, descriptorKey, err)
	}
	if stored.Format != targetFormat {
		return fmt.Errorf("it has format %d, and this release reads format %d", stored.Format, targetFormat)
	}
	masterKey, err := readKeyFile(options.KeyFile)
	if err != nil {
		return fmt.Errorf("it needs the key of its first push: %w", err)
	}
	t.keys = newKeySet(masterKey, stored.Salt)
	if _, err := t.keys.openObject(descriptorKey, stored.KeyCheck); err != nil {
		return fmt.Errorf("%s %w", options.KeyFile, errKeyMismatch)
	}
	return nil
}

// initializeTarget stores the key before the descriptor, so that no target exists whose key is lost.
func (t *Target) initializeTarget(ctx context.Context, options Options) error {
	for _, prefix := range []string{recordPrefix, blockPrefix} {
		for key, err := range t.backend.listKeys(ctx, prefix) {
			if err != nil {
				return err
			}
			return fmt.Errorf("it has %s but lacks %s, so it is damaged or is not a mirror", key, descriptorKey)
		}
	}
	if !options.CanInitialize {
		return fmt.Errorf("it is not a mirror, because it lacks %s", descriptorKey)
	}
	if err := options.checkNewLocation(t.Location); err != nil {
		return err
	}
	masterKey, err := readKeyFile(options.KeyFile)
	if errors.Is(err, fs.ErrNotExist) {
		masterKey, t.HasCreatedKey = generateRandomKey(), true
		err = createFile(options.KeyFile, []byte(keyFilePrefix+hex.EncodeToString(masterKey)+"\n"))
	} else if err == nil {
		err = durablefile.SyncName(options.KeyFile)
	}
	if err != nil {
		return err
	}
	created := descriptor{Format: targetFormat, Salt: generateRandomKey()}
	created.KeyCheck = newKeySet(masterKey, created.Salt).sealObject(descriptorKey, nil)
	encoded, err := json.Marshal(created)
	if err == nil {
		err = t.backend.putObject(ctx, descriptorKey, encoded, true)
	}
	if errors.Is(err, fs.ErrExist) {
		return nil // The caller checks the key against the concurrent push's descriptor.
	}
	return err
}

// checkNewLocation returns an error if location, which has no mirror, has had one.
func (o Options) checkNewLocation(location string) error {
	if slices.Contains(o.UsedLocations, location) {
		return fmt.Errorf("the cluster has pushed to %s before, but it lacks %s now; mount its file system, or "+
			"run 'vulcan mirror forget' to start a new mirror there", location, descriptorKey)
	}
	return nil
}

func generateRandomKey() []byte {
	key := make([]byte, keyBytes)
	_, _ = rand.Read(key) // It never fails.
	return key
}

func readKeyFile(path string) ([]byte, error) {
	contents, err := os.ReadFile(path)
	if err == nil {
		contents, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), contents)
	}
	if err != nil {
		return nil, err
	}
	digits, hasPrefix := strings.CutPrefix(strings.TrimSpace(string(contents)), keyFilePrefix)
	key, err := hex.DecodeString(digits)
	if !hasPrefix || err != nil || len(key) != keyBytes {
		return nil, fmt.Errorf("%s is not a key file: expected %q and %d hexadecimal digits",
			path, keyFilePrefix, 2*keyBytes)
	}
	return key, nil
}

// readObject returns a buffer of bufpool with the next size bytes of reader.
func readObject(key string, reader io.Reader, size int64) ([]byte, error) {
	if size < 0 || size > maxObjectBytes {
		return nil, fmt.Errorf("%w: %s has %d bytes, expected at most %d", ErrDamaged, key, size, maxObjectBytes)
	}
	data := bufpool.Get(int(size))
	_, err := io.ReadFull(reader, data)
	return data, err
}
