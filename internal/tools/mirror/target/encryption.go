package target

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"path"
	"regexp"

	siv "github.com/tink-crypto/tink-go/v2/daead/subtle"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	keyBytes = 32
	// maxObjectBytes bounds the memory that a damaged object can take.
	maxObjectBytes = 64 << 20
)

// nameEncoding has one case, for file systems that ignore it.
var nameEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)

// keySet has the keys of one target. Names are encrypted too, because a block's hash would confirm a guess
// of its contents.
type keySet struct {
	secret []byte
	names  *siv.AESSIV
}

// requireValue is for library calls that fail only for key lengths, which are constants here.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKeySet(masterKey, salt []byte) *keySet {
	secret := requireValue(hkdf.Extract(sha256.New, masterKey, salt))
	nameKey := requireValue(hkdf.Expand(sha256.New, secret, "names", siv.AESSIVKeySize))
	return &keySet{secret: secret, names: requireValue(siv.NewAESSIV(nameKey))}
}

func (k *keySet) encryptName(prefix string, name []byte) string {
	return nameEncoding.EncodeToString(requireValue(k.names.EncryptDeterministically(name, []byte(prefix))))
}

// isEncryptedName reports whether name has the alphabet of encryptName's results, and room for their 16-byte tag.
var isEncryptedName = regexp.MustCompile(`^[A-Z2-7]{26,}$`).MatchString

func (k *keySet) decryptName(prefix, key string) ([]byte, error) {
	name, err := nameEncoding.DecodeString(path.Base(key))
	if err == nil {
		name, err = k.names.DecryptDeterministically(name, []byte(prefix))
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s has a name that the key did not encrypt; remove it", ErrDamaged, key)
	}
	return name, nil
}

// newCipher derives a key per object. That binds the bytes to their name, and keeps the number of random nonces
// per key far below the limit of GCM.
func (k *keySet) newCipher(key string) cipher.AEAD {
	objectKey := requireValue(hkdf.Expand(sha256.New, k.secret, "object "+key, keyBytes))
	return requireValue(cipher.NewGCMWithRandomNonce(requireValue(aes.NewCipher(objectKey))))
}

// sealObject returns a buffer of bufpool.
func (k *keySet) sealObject(key string, data []byte) []byte {
	aead := k.newCipher(key)
	return aead.Seal(bufpool.Get(len(data) + aead.Overhead())[:0], nil, data, nil)
}

// openObject returns a buffer of bufpool.
func (k *keySet) openObject(key string, sealed []byte) ([]byte, error) {
	data, err := k.newCipher(key).Open(bufpool.Get(len(sealed))[:0], nil, sealed, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: %s fails authentication", ErrDamaged, key)
	}
	return data, nil
}
