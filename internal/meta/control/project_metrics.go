package control

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	projectUsedGauge  = describeProjectGauge("quota_used", "What a project uses.")
	projectLimitGauge = describeProjectGauge("quota_limit", "The limit of a project. It is absent if there is none.")
)

func describeProjectGauge(name, help string) *prometheus.Desc {
	help += " The label project is the inode number of its directory, and resource is bytes or files."
	return prometheus.NewDesc(metricPrefix+name, help, []string{"project", "resource"}, nil)
}

func (l *leader) collectProjectMetrics(samples chan<- prometheus.Metric) {
	projects := l.projects.Load()
	if projects == nil {
		return
	}
	for project, usage := range *projects {
		addResource := func(resource string, used, limit int64) {
			labels := []string{strconv.FormatUint(project, 10), resource}
			samples <- prometheus.MustNewConstMetric(projectUsedGauge, prometheus.GaugeValue, float64(used), labels...)
			if limit > 0 {
				samples <- prometheus.MustNewConstMetric(
					projectLimitGauge, prometheus.GaugeValue, float64(limit), labels...)
			}
		}
		total, limit := usage.GetTotalAndLimit()
		addResource("bytes", total.GetBytes(), limit.GetBytes())
		addResource("files", total.GetInodes(), limit.GetInodes())
	}
}
