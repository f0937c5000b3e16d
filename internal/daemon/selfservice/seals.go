package selfservice

import (
	"context"

	"github.com/vulcan-fs/vulcan/client"
)

const (
	operationSeal   = "seal"
	operationUnseal = "unseal"
)

// Seal is client.Client.Seal.
func (Client) Seal(ctx context.Context, path string) (client.SealResult, error) {
	result, err := sendRequest(ctx, request{Operation: operationSeal}, path)
	return result.Seal, err
}

// Unseal is client.Client.Unseal.
func (Client) Unseal(ctx context.Context, path string) error {
	_, err := sendRequest(ctx, request{Operation: operationUnseal}, path)
	return err
}
