package test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var clientScripts = map[string]string{
	"awscli": `
		s3() { aws --endpoint-url "$ENDPOINT" s3 "$@" --only-show-errors; }
		s3 sync tree "s3://$BUCKET/awscli"
		diff --recursive tree "$MOUNTED/awscli"
		echo changed >"$MOUNTED/awscli/a/small"
		s3 mv "s3://$BUCKET/awscli/large" "s3://$BUCKET/awscli/moved"
		s3 sync "s3://$BUCKET/awscli" back
		diff --recursive back "$MOUNTED/awscli"
		cmp back/moved tree/large
		s3 rm --recursive "s3://$BUCKET/awscli"
		test ! -e "$MOUNTED/awscli"`,
	"boto3": `
		python3 - <<-'END'
		import os, urllib.request, boto3, botocore.config
		config, bucket = botocore.config.Config(signature_version="s3v4"), os.environ["BUCKET"]
		s3 = boto3.client("s3", endpoint_url=os.environ["ENDPOINT"], config=config)
		s3.upload_file("tree/large", bucket, "boto3/large")
		s3.download_file(bucket, "boto3/large", "back")
		url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "boto3/large"})
		part = urllib.request.urlopen(urllib.request.Request(url, headers={"Range": "bytes=8388600-8388619"})).read()
		assert part == open("tree/large", "rb").read()[8388600:8388620]
		END
		cmp tree/large back
		cmp tree/large "$MOUNTED/boto3/large"`,
	"rclone": `
		export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=false RCLONE_S3_ENDPOINT=$ENDPOINT
		export RCLONE_S3_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID RCLONE_S3_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
		rclone copy --s3-upload-cutoff 10M tree ":s3:$BUCKET/rclone"
		rclone check tree ":s3:$BUCKET/rclone"
		diff --recursive tree "$MOUNTED/rclone"
		echo changed | tee "$MOUNTED/rclone/a/small" "$MOUNTED/rclone/new"
		rclone copy ":s3:$BUCKET/rclone" back
		diff --recursive back "$MOUNTED/rclone"`,
	"samtools": `
		export HTS_S3_HOST=${ENDPOINT#http://} HTS_S3_ADDRESS_STYLE=path
		{
			printf '@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:1000000\n'
			seq 1 10 500000 | awk '{ print "r" $1 "\t0\tchr1\t" $1 "\t60\t4M\t*\t0\t0\tACGT\tIIII" }'
		} >reads.sam
		samtools view --bam --output "s3+http://$BUCKET/samtools/reads.bam" reads.sam
		samtools index "s3+http://$BUCKET/samtools/reads.bam"
		test "$(samtools view --count "s3+http://$BUCKET/samtools/reads.bam" chr1:400001-401000)" = 100
		test "$(samtools view --count "$MOUNTED/samtools/reads.bam" chr1:400001-401000)" = 100`,
}

func TestClientsShareFilesWithAMount(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	large := make([]byte, 20<<20)
	rand.Read(large)
	for name, script := range clientScripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			require.NoError(t, os.MkdirAll(directory+"/tree/a", 0o755))
			for path, contents := range map[string][]byte{"large": large, "a/small": []byte("data"), "a.b c+ü": nil} {
				require.NoError(t, os.WriteFile(filepath.Join(directory, "tree", path), contents, 0o644))
			}
			f.runClientScript(t, directory, script)
		})
	}
}

// runClientScript inherits no variables or home, so no client finds other credentials, endpoints or proxies.
func (f *fixture) runClientScript(t *testing.T, directory, script string) {
	runScript(t.Context(), t, directory, strings.Fields(`PATH=/usr/bin:/bin LANG=C.UTF-8 HOME=`+directory+`
		AWS_EC2_METADATA_DISABLED=true AWS_DEFAULT_REGION=us-east-1
		AWS_ACCESS_KEY_ID=`+f.access.AccessKey+` AWS_SECRET_ACCESS_KEY=`+f.access.SecretKey+`
		ENDPOINT=`+f.access.Endpoint+` BUCKET=`+f.access.Bucket+` MOUNTED=`+f.bucketPath), script)
}

func TestTargetOfALinkIsDeletedWithoutAMove(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runClientScript(t, t.TempDir(), `
		export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=false RCLONE_S3_ENDPOINT=$ENDPOINT
		export RCLONE_S3_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID RCLONE_S3_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
		echo reads >file
		for name in synced copied listed; do
			rclone copyto file ":s3:$BUCKET/$name/target"; ln -s target "$MOUNTED/$name/link"
		done
		rclone copy ":s3:$BUCKET/synced" synced; rm synced/target
		rclone sync --retries 1 synced ":s3:$BUCKET/synced"
		test ! -e "$MOUNTED/synced/target"

		rclone copyto ":s3:$BUCKET/copied/link" ":s3:$BUCKET/copied/copy"
		rclone deletefile --retries 1 ":s3:$BUCKET/copied/target"
		cmp file "$MOUNTED/copied/copy"

		rclone lsl ":s3:$BUCKET/listed"
		aws --endpoint-url "$ENDPOINT" s3 rm "s3://$BUCKET/listed/target"
		test ! -e "$MOUNTED/listed/target"`)
}

func TestMoveOntoALinkToItsSourceKeepsTheFile(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.runClientScript(t, t.TempDir(), `
		export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=false RCLONE_S3_ENDPOINT=$ENDPOINT
		export RCLONE_S3_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID RCLONE_S3_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
		echo reads >file; mkdir "$MOUNTED/published"; chmod 777 "$MOUNTED/published"
		for flag in --use-server-modtime --size-only --checksum --update --quiet; do
			rclone copyto file ":s3:$BUCKET/work"; ln -s work "$MOUNTED/result$flag"
			rclone moveto --retries 1 $flag ":s3:$BUCKET/work" ":s3:$BUCKET/result$flag"
			cmp file "$MOUNTED/result$flag"
			rclone copyto file ":s3:$BUCKET/task/sample$flag"; ln -s "../task/sample$flag" "$MOUNTED/published"
			rclone move --retries 1 $flag ":s3:$BUCKET/task" ":s3:$BUCKET/published"
			cmp file "$MOUNTED/published/sample$flag"
			test ! -e "$MOUNTED/work" -a ! -e "$MOUNTED/task"
		done`)
}
