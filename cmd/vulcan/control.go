package main

import (
	"cmp"
	"encoding/json"
	"io"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/vulcan-fs/vulcan/internal/controlclient"
)

// adminTimeout is how long an administration command waits for a leader, unless
// the configuration sets client.timeout.
const adminTimeout = 15 * time.Second

// useControlClient calls run with a client of the configured cluster's control group.
func (o *globalOptions) useControlClient(run func(*controlclient.Client) error) error {
	file, err := o.loadConfig()
	if err != nil {
		return err
	}
	endpoint, err := file.NewEndpoint()
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return run(controlclient.New(controlclient.Options{
		MetaAddresses: file.MetaAddresses, Endpoint: endpoint, Timeout: cmp.Or(file.Client.Timeout.Duration, adminTimeout),
	}))
}

// printMessage is printResult for a protobuf message.
func (o *globalOptions) printMessage(message proto.Message, writeText func(io.Writer)) error {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return err
	}
	return o.printResult(json.RawMessage(encoded), writeText)
}
